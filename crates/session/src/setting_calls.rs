//! `SELECT set_config(...)`.

use plimsoll_pgformat::Parameter;
use plimsoll_protocol::Result;

use crate::binding::get_parameter;
use crate::command::{Argument, SettingCall};
use crate::settings::parse_boolean;
use crate::{RowStream, Session};

impl Argument {
    fn get_text(&self, parameters: &[Parameter]) -> Result<Option<String>> {
        match self {
            Self::Literal(text) => Ok(text.clone()),
            &Self::Parameter(number) => Ok(get_parameter(parameters, number.into())?.text.clone()),
        }
    }
}

impl SettingCall {
    pub(crate) fn count_parameters(&self) -> usize {
        let arguments = self.assignment.iter().flat_map(|(value, is_local)| [value, is_local]);
        let get_number =
            |argument: &Argument| if let Argument::Parameter(number) = *argument { number.into() } else { 0 };
        arguments.map(get_number).fold(get_number(&self.setting_name), usize::max)
    }
}

/// The result has no row if `values` is empty.
pub fn build_setting_row(calls: &[SettingCall], values: &[String]) -> Result<RowStream> {
    let columns = calls.iter().enumerate();
    let columns = columns.map(|(index, call)| {
        (call.column_name.as_str(), Vec::from_iter(values.get(index).map(String::as_str)))
    });
    RowStream::from_text_columns(columns.collect())
}

impl Session {
    pub(crate) fn call_settings(
        &mut self,
        calls: &[SettingCall],
        parameters: &[Parameter],
    ) -> Result<RowStream> {
        let mut values = Vec::new();
        for call in calls {
            let (name, mut settings) =
                (call.setting_name.get_text(parameters)?.unwrap_or_default(), self.get_settings().clone());
            if let Some((value, is_local)) = &call.assignment {
                let is_local = is_local
                    .get_text(parameters)?
                    .map_or(Ok(false), |text| parse_boolean("is_local", &text))?;
                settings = self.assign_settings(&[(name.clone(), value.get_text(parameters)?)], is_local)?;
            }
            values.push(settings.get_entry(&name)?.1.to_owned());
        }
        build_setting_row(calls, &values)
    }
}
