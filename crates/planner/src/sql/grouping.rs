//! Plans GROUP BY. A key is a target, not an expression: two outputs with one value can be two keys, of which a
//! grouping set has only one.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{self, GroupByExpr};
use plimsoll_protocol::{Result, bail};

use super::key_forms::normalize_logic;
use super::limits::check_lookup_cost;
use super::query::{Level, Planner};
use super::scope::{
    Definition, NamedValue, build_qualifier, get_depth, get_output_index, is_constant, list_references,
    reads_definition,
};
use super::subqueries::rewrite_row_operands;
use super::syntax::{get_bare_name, remove_parentheses, visit_own_exprs};
use crate::convert_error;
use crate::scalar::list_arguments;

const MAX_GROUPING_SETS: usize = 4096;

/// Each set has the indexes of its targets.
type Sets = Vec<Vec<usize>>;
type Keys = [(usize, Definition)];

pub struct Grouping {
    /// Each key with the index of its target, in the order of first appearance in GROUP BY.
    keys: Vec<(usize, Definition)>,
    sets: Sets,
    /// If there are several sets, `keys` after [`normalize_logic`].
    normal_keys: Vec<(usize, Definition)>,
}

/// Expands the elements of GROUP BY to grouping sets.
struct SetBuilder<'a, 'b> {
    planner: &'a mut Planner<'b>,
    targets: &'a mut Vec<Expr>,
    key_indexes: Vec<usize>,
}

fn check_set_count(set_count: usize) -> Result<()> {
    if set_count > MAX_GROUPING_SETS {
        bail!(StatementTooComplex, "GROUP BY exceeds the limit of {MAX_GROUPING_SETS} grouping sets");
    }
    Ok(())
}

/// Returns the union of each set in `left` with each set in `right`.
fn multiply_sets(left: &Sets, right: &Sets) -> Result<Sets> {
    check_set_count(left.len() * right.len())?;
    let unions = right.iter().flat_map(|right| left.iter().map(move |left| [&left[..], right].concat()));
    Ok(unions.inspect(|_| plimsoll_budget::check_budget()).collect())
}

impl SetBuilder<'_, '_> {
    fn expand_list(&mut self, elements: Vec<ast::Expr>) -> Result<Sets> {
        let mut elements = elements.into_iter();
        elements.try_fold(vec![vec![]], |sets, element| multiply_sets(&sets, &self.expand_element(element)?))
    }

    fn expand_element(&mut self, mut element: ast::Expr) -> Result<Sets> {
        plimsoll_budget::check_budget();
        remove_parentheses(&mut element);
        let mut sets = vec![vec![]];
        match convert_nested_call(element) {
            ast::Expr::Tuple(list) => return self.expand_list(list),
            ast::Expr::GroupingSets(lists) => {
                sets.clear();
                for list in lists {
                    sets.extend(self.expand_list(list)?);
                    check_set_count(sets.len())?;
                }
            }
            ast::Expr::Rollup(lists) => {
                check_set_count(lists.len() + 1)?;
                for (index, list) in lists.into_iter().enumerate() {
                    sets.push([sets[index].clone(), self.expand_list(list)?.concat()].concat());
                }
            }
            ast::Expr::Cube(lists) => {
                for list in lists {
                    sets = multiply_sets(&sets, &vec![vec![], self.expand_list(list)?.concat()])?;
                }
            }
            key => sets[0].push(self.add_key(key)?),
        }
        Ok(sets)
    }

    fn add_key(&mut self, key: ast::Expr) -> Result<usize> {
        // Unlike in ORDER BY, an input column hides an output of the same name.
        let index = match get_bare_name(&key).map_or(Ok(None), |name| self.planner.find_input(&name))? {
            Some(_) => self.planner.add_target(key, self.targets)?,
            None => self.planner.resolve_key(key, "GROUP BY", self.targets)?,
        };
        if !self.key_indexes.contains(&index) {
            self.key_indexes.push(index);
        }
        Ok(index)
    }
}

/// Inside GROUPING SETS, the parser takes ROLLUP and CUBE for functions.
fn convert_nested_call(element: ast::Expr) -> ast::Expr {
    let ast::Expr::Function(call) = &element else { return element };
    let build_element = match call.name.to_string().to_ascii_lowercase().as_str() {
        "rollup" => ast::Expr::Rollup,
        "cube" => ast::Expr::Cube,
        _ => return element,
    };
    list_arguments(call)
        .map_or(element, |keys| build_element(keys.into_iter().map(|key| vec![key]).collect()))
}

/// Returns the names and numbers in `group_by`, each of which may refer to an output.
pub fn collect_key_words(group_by: &mut GroupByExpr) -> HashSet<String> {
    let mut words = HashSet::new();
    visit_own_exprs(group_by, |expr| match expr {
        ast::Expr::Value(literal) => _ = words.insert(literal.to_string()),
        _ => words.extend(get_bare_name(expr)),
    });
    words
}

impl Level {
    /// Returns whether the output at `index` may be a key of grouping sets that its value does not identify.
    pub fn needs_output_mark(&self, index: usize) -> bool {
        let NamedValue { name, value } = &self.outputs[index];
        match value {
            _ if self.key_forms.is_none() => false,
            // Unless it is a key, a quoted literal stays untyped.
            Expr::Literal(ScalarValue::Utf8(_), _) => {
                self.key_words.contains(name) || self.key_words.contains(&(index + 1).to_string())
            }
            _ => is_constant(value) || self.outputs[..index].iter().any(|other| other.value == *value),
        }
    }
}

impl Planner<'_> {
    /// Returns `None` if the current query has no groups. Otherwise rewrites `targets` to read them.
    pub fn plan_grouping(
        &mut self,
        group_by: GroupByExpr,
        targets: &mut Vec<Expr>,
        has_having: bool,
    ) -> Result<Option<Grouping>> {
        let (depth, target_count) = (self.get_depth(), targets.len());
        let (key_indexes, sets) = match group_by {
            GroupByExpr::Expressions(elements, modifiers) if modifiers.is_empty() => {
                if elements.is_empty() && !has_having && self.get_level().aggregates.is_empty() {
                    return Ok(None);
                }
                let mut builder = SetBuilder { planner: self, targets, key_indexes: vec![] };
                let sets = builder.expand_list(elements)?;
                (builder.key_indexes, sets)
            }
            GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                let Level { outputs, aggregates, windows, .. } = self.get_level();
                let is_key = |value: &Expr| {
                    list_references(value).into_iter().any(|reference| get_depth(reference) == Some(depth))
                        && !reads_definition(value, aggregates)
                        && !reads_definition(value, windows)
                };
                let indexes: Vec<_> = (0..outputs.len()).filter(|&index| is_key(&targets[index])).collect();
                if indexes.is_empty() && !has_having && aggregates.is_empty() {
                    return Ok(None);
                }
                (indexes.clone(), vec![indexes])
            }
            _ => bail!(Unsupported, "{group_by} is not supported"),
        };
        let level = self.get_level();
        let mut grouping = Grouping { keys: vec![], sets, normal_keys: vec![] };
        for &index in &key_indexes {
            plimsoll_budget::check_budget();
            let value = targets[index].clone();
            if reads_definition(&value, &level.aggregates) {
                bail!(Grouping, "aggregate functions are not allowed in GROUP BY");
            }
            if reads_definition(&value, &level.windows) {
                bail!(Windowing, "window functions are not allowed in GROUP BY");
            }
            // A column keeps its reference, by which subqueries read it.
            let is_first = key_indexes.iter().all(|&other| other >= index || targets[other] != value);
            let key = match is_first && get_depth(&value) == Some(depth) {
                true => Definition { reference: value.clone(), value },
                false => Definition::new(value, build_qualifier(depth, "key"), index)?,
            };
            if grouping.sets.len() > 1 {
                let value = normalize_logic(key.value.clone()).map_err(convert_error)?;
                grouping.normal_keys.push((index, Definition { value, reference: key.reference.clone() }));
            }
            grouping.keys.push((index, key));
        }
        targets.truncate(target_count);
        for (index, target) in targets.iter_mut().enumerate() {
            plimsoll_budget::check_budget();
            match grouping.keys.iter().find(|key| key.0 == index) {
                Some((_, key)) => *target = key.reference.clone(),
                None => grouping.replace_keys(target, level)?,
            }
        }
        Ok(Some(grouping))
    }

    pub fn apply_grouping(&mut self, input: LogicalPlan, grouping: &Grouping) -> Result<LogicalPlan> {
        // DataFusion's operator needs a key or an aggregate.
        if grouping.keys.is_empty() {
            self.add_aggregate(count(lit(1_i64)))?;
        }
        let entry_count = grouping.keys.len() + self.get_level().aggregates.len();
        check_lookup_cost(entry_count, input.schema().fields().len())?;
        let mut calls = Vec::new();
        for mut aggregate in std::mem::take(&mut self.get_level().aggregates) {
            grouping.resolve_grouping_call(&mut aggregate.value)?;
            calls.push(self.attach_expr(aggregate.build_alias(), &[input.schema()])?);
        }
        let mut sets = Vec::from_iter(grouping.sets.iter().map(|set| {
            plimsoll_budget::check_budget();
            Vec::from_iter(
                grouping.keys.iter().filter(|key| set.contains(&key.0)).map(|key| key.1.build_alias()),
            )
        }));
        let keys = match sets.len() {
            1 => sets.remove(0),
            _ => {
                check_lookup_cost(sets.iter().map(Vec::len).sum(), grouping.keys.len())?;
                vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets))]
            }
        };
        let keys =
            keys.into_iter().map(|key| self.attach_expr(key, &[input.schema()])).collect::<Result<_>>()?;
        Aggregate::try_new(Arc::new(input), keys, calls).map(LogicalPlan::Aggregate).map_err(convert_error)
    }
}

impl Grouping {
    pub fn reads_definition(&self, definition: &Definition) -> bool {
        self.keys.iter().any(|(_, key)| reads_definition(&key.value, std::slice::from_ref(definition)))
    }

    /// Returns the first target among the keys that equal `value`, or that it names.
    fn find_key<'k>(keys: &'k Keys, value: &Expr) -> Option<&'k Definition> {
        let output_index = get_output_index(value);
        keys.iter()
            .filter(|key| key.1.value == *value || Some(key.0) == output_index)
            .min_by_key(|key| key.0)
            .map(|key| &key.1)
    }

    /// A constant is never taken for an equal key.
    fn substitute_keys(keys: &Keys, expr: Expr) -> datafusion::common::Result<Expr> {
        let replace = |mut expr: Expr| {
            plimsoll_budget::check_budget();
            if let Some(key) = Self::find_key(keys, &expr).filter(|_| !is_constant(&expr)) {
                return Ok(Transformed::new(key.reference.clone(), true, TreeNodeRecursion::Jump));
            }
            // NOT IN is an operator of its own, which does not contain IN.
            if let Expr::Not(test) = &expr
                && matches!(&**test, Expr::ScalarFunction(call) if matches!(call.name(), "in" | "in array"))
                && list_references(test)
                    .into_iter()
                    .all(|reference| Self::find_key(keys, reference).is_some())
            {
                let test = test
                    .clone()
                    .map_children(|operand| Self::substitute_keys(keys, operand).map(Transformed::yes));
                return Ok(Transformed::new(!test?.data, true, TreeNodeRecursion::Jump));
            }
            if let Expr::Exists(test) = &mut expr {
                rewrite_row_operands(&mut test.subquery, &|operand| Self::substitute_keys(keys, operand))?;
            }
            Ok(Transformed::yes(expr))
        };
        expr.transform_down(replace).data()
    }

    /// Rewrites `expr`, of the query `level`, to read the groups.
    pub fn replace_keys(&self, expr: &mut Expr, level: &Level) -> Result<()> {
        // Normalizing can take apart a key that the text has, such as `p AND q` in `NOT (p AND q)`.
        if !self.normal_keys.is_empty() {
            let mut normal = normalize_logic(expr.clone()).map_err(convert_error)?;
            if Self::apply_keys(&self.normal_keys, &mut normal, level).is_ok() {
                *expr = normal;
                return Ok(());
            }
        }
        Self::apply_keys(&self.keys, expr, level)
    }

    fn apply_keys(keys: &Keys, expr: &mut Expr, level: &Level) -> Result<()> {
        *expr = Self::substitute_keys(keys, std::mem::take(expr)).map_err(convert_error)?;
        // The keys of a window are targets, so a typed constant there does stand for an equal key.
        if let Expr::WindowFunction(call) = expr {
            let sort_keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            for value in call.params.partition_by.iter_mut().chain(sort_keys) {
                let is_untyped = matches!(value, Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Null, _));
                if let Some(key) = Self::find_key(keys, value).filter(|_| !is_untyped) {
                    *value = key.reference.clone();
                }
            }
        }
        let is_key = |reference: &Expr| {
            plimsoll_budget::check_budget();
            keys.iter().any(|key| key.1.reference == *reference)
        };
        for reference in list_references(expr).into_iter().filter(|reference| !is_key(reference)) {
            if let Some(column) = level.inputs.iter().find(|column| column.value == *reference) {
                bail!(
                    Grouping,
                    "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                    column.name
                );
            }
        }
        Ok(())
    }

    /// If `call` is GROUPING, replaces each argument by its key.
    fn resolve_grouping_call(&self, call: &mut Expr) -> Result<()> {
        if let Expr::AggregateFunction(call) = call
            && call.func.name() == "grouping"
        {
            for argument in &mut call.params.args {
                let output_index = get_output_index(argument);
                let is_match =
                    |key: &&(usize, Definition)| key.1.value == *argument || Some(key.0) == output_index;
                let Some((_, key)) = self.keys.iter().find(is_match) else {
                    bail!(Grouping, "the arguments of GROUPING must be expressions of its query's GROUP BY");
                };
                *argument = key.build_alias();
            }
        }
        Ok(())
    }
}
