//! The options of `*`: EXCLUDE, REPLACE and RENAME.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast::{self, ExcludeSelectItem, RenameSelectItem};
use plimsoll_expr::SqlType;
use plimsoll_protocol::{Result, bail};

use super::clauses::refuse_clauses;
use super::query::Planner;
use super::scope::{NamedValue, format_case_hint};
use super::syntax::normalize_name;

impl Planner<'_> {
    /// Records that the statement depends on which fields `record` has, if it is a struct.
    pub fn record_expansion(&mut self, record: &Expr, is_wildcard: bool) {
        if let Ok(data_type) = record.get_type(&DFSchema::empty())
            && let Ok(SqlType::Struct(fields)) = SqlType::from_arrow(&data_type)
        {
            if is_wildcard {
                self.record_expanded_fields(record, &fields);
            }
            self.expanded_structs.insert(fields.iter().map(|(name, _)| name.clone()).collect());
        }
    }

    /// Calls [`Self::record_expansion`] for each struct that has its fields among the `columns` of a wildcard.
    fn record_expanded_columns(&mut self, columns: &[NamedValue]) {
        let mut previous_record = None;
        for column in columns {
            _ = column.value.apply(|node| {
                if let Expr::ScalarFunction(call) = node
                    && let ("get field", [record, _]) = (call.name(), &call.args[..])
                {
                    if previous_record.replace(record) != Some(record) {
                        self.record_expansion(record, true);
                    }
                    return Ok(TreeNodeRecursion::Jump);
                }
                Ok(TreeNodeRecursion::Continue)
            });
        }
    }

    /// Applies `options` to the `columns` of a wildcard.
    pub fn apply_wildcard_options(
        &mut self,
        mut columns: Vec<NamedValue>,
        options: ast::WildcardAdditionalOptions,
    ) -> Result<Vec<NamedValue>> {
        let ast::WildcardAdditionalOptions {
            wildcard_token,
            opt_ilike,
            opt_exclude,
            opt_except,
            opt_replace,
            opt_rename,
            opt_alias,
        } = options;
        refuse_clauses([
            ("ILIKE after *", opt_ilike.is_some()),
            ("EXCEPT after *", opt_except.is_some()),
            ("an alias of *", opt_alias.is_some()),
        ])?;
        self.record_wildcard(wildcard_token.0.span, &columns);
        self.record_expanded_columns(&columns);
        let excluded_names = match opt_exclude {
            None => vec![],
            Some(ExcludeSelectItem::Single(name)) => vec![name],
            Some(ExcludeSelectItem::Multiple(names)) => names,
        };
        for name in excluded_names {
            let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().cloned()));
            if let [name] = &parts[..] {
                let name = self.find_wildcard_name(&columns, name, "EXCLUDE")?;
                columns.retain(|column| column.name != name);
            } else {
                let value = self.plan_expr(ast::Expr::CompoundIdentifier(parts))?;
                let Some(index) = columns.iter().position(|column| column.value == value) else {
                    bail!(UndefinedColumn, "column {name} of EXCLUDE is not among those of the wildcard");
                };
                columns.remove(index);
            }
        }
        for replacement in opt_replace.into_iter().flat_map(|list| list.items) {
            let name = self.find_wildcard_name(&columns, &replacement.column_name, "REPLACE")?;
            let value = self.plan_expr(replacement.expr)?;
            columns
                .iter_mut()
                .filter(|column| column.name == name)
                .for_each(|column| column.value = value.clone());
        }
        let renames = match opt_rename {
            None => return Ok(columns),
            Some(RenameSelectItem::Single(rename)) => vec![rename],
            Some(RenameSelectItem::Multiple(renames)) => renames,
        };
        let mut renamed = columns.clone();
        for ast::IdentWithAlias { ident, alias } in renames {
            let name = self.find_wildcard_name(&columns, &ident, "RENAME")?;
            for (_, column) in columns.iter().zip(&mut renamed).filter(|(original, _)| original.name == name)
            {
                column.name = normalize_name(&alias);
            }
        }
        Ok(renamed)
    }

    /// Returns the name that `identifier` has among `columns`, several of which may have it.
    fn find_wildcard_name(
        &self,
        columns: &[NamedValue],
        identifier: &ast::Ident,
        option: &str,
    ) -> Result<String> {
        let name = normalize_name(identifier);
        let mut matches = self.spellings.list_matches(columns, &name).map(|(_, column)| &column.name);
        match matches.next() {
            Some(first) if matches.all(|other| other == first) => Ok(first.clone()),
            Some(_) => bail!(AmbiguousColumn, "column \"{name}\" of {option} is ambiguous"),
            None => bail!(
                UndefinedColumn,
                "column \"{name}\" of {option} does not exist{}",
                format_case_hint(columns, &name)
            ),
        }
    }
}
