//! The types of parameters that a client leaves to the server. Drivers encode each value for the type reported.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use plimsoll_pgformat::{Parameter, Type, get_postgres_type};
use plimsoll_planner::{infer_parameter_types, run_planning_task};
use plimsoll_protocol::{ErrorKind, Result};

use crate::binding::BindingMode;
use crate::resolver::{Purpose, Resolver};
use crate::{Session, Statement};

impl Session {
    /// Replaces each `Type::UNKNOWN` by the type that the parameter's context implies, or by `text`.
    pub async fn infer_parameter_types(&self, statement: &Statement, types: &mut [Type]) -> Result<()> {
        let Some(query) = statement.command.get_query().filter(|_| types.contains(&Type::UNKNOWN)) else {
            return Ok(());
        };
        let (resolver, nulls) = (Resolver::new(self, Purpose::Describe)?, Parameter::build_nulls(types));
        let query = resolver.bind_sql(&query.sql, &nulls, BindingMode::TypeInference).await;
        let array_numbers: HashSet<_> =
            query.iter().flat_map(|query| query.untyped_array_numbers.clone()).collect();
        let mut inferred = match async { resolver.plan_query(query?).await }.await {
            Ok(plan) => run_planning_task(&resolver.state, move |_, _| infer_parameter_types(&plan)).await?,
            Err(error) if error.kind == ErrorKind::OutOfMemory => return Err(error),
            // A query that cannot be planned with placeholders may well be with values.
            Err(_) => HashMap::new(),
        };
        for (value_type, number) in
            types.iter_mut().zip(1..).filter(|(value_type, _)| **value_type == Type::UNKNOWN)
        {
            let data_type = inferred.remove(&format!("${number}")).unwrap_or(DataType::Utf8View);
            let is_array = array_numbers.contains(&number);
            *value_type =
                get_postgres_type(&if is_array { DataType::new_list(data_type, true) } else { data_type });
        }
        Ok(())
    }
}
