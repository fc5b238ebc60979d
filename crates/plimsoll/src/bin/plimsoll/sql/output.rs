//! Writes results, whose values arrive in PostgreSQL's text format, as a table, CSV, JSON or Parquet.

use std::collections::HashSet;
use std::io::Write;

use anyhow::{Result, bail};
use tokio_postgres::Column;
use tokio_postgres::types::Type;

use super::parquet_output::ParquetWriter;

const NUMBER_TYPES: [Type; 6] =
    [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC];

pub type Output<'a> = &'a mut (dyn Write + Send);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    Json,
    Parquet,
}

pub trait ResultWriter {
    /// Whether `set_types` must be called first, which costs a round trip.
    fn needs_types(&self) -> bool {
        false
    }
    fn set_types(&mut self, _columns: &[Column]) {}
    fn write_header(&mut self, names: &[&str]) -> Result<()>;
    fn write_row(&mut self, values: &[Option<&str>]) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}

pub fn create_writer(format: Format, max_rows: usize, output: Output<'_>) -> Box<dyn ResultWriter + '_> {
    match format {
        Format::Table => Box::new(TableWriter { output, table: None, max_rows, row_count: 0 }),
        Format::Csv => Box::new(CsvWriter { output }),
        Format::Json => Box::new(JsonWriter { output, names: Vec::new(), types: Vec::new() }),
        Format::Parquet => Box::new(ParquetWriter::new(output)),
    }
}

/// Readers of JSON and Parquet find a value by its name.
pub fn check_distinct_names(names: &[&str]) -> Result<()> {
    let mut distinct_names = HashSet::new();
    match names.iter().find(|&name| !distinct_names.insert(name)) {
        Some(name) => bail!("column \"{name}\" occurs more than once; give it an alias (SQLSTATE 42701)"),
        None => Ok(()),
    }
}

struct TableWriter<'a> {
    output: Output<'a>,
    table: Option<comfy_table::Table>,
    max_rows: usize,
    row_count: usize,
}

/// Escapes control characters, so that a value cannot send commands to the terminal.
fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character.is_control() && character != '\n' {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

impl ResultWriter for TableWriter<'_> {
    fn write_header(&mut self, names: &[&str]) -> Result<()> {
        let table = self.table.insert(comfy_table::Table::new());
        table.load_preset(comfy_table::presets::ASCII_MARKDOWN);
        table.set_header(names.iter().map(|name| escape_controls(name)));
        Ok(())
    }

    fn write_row(&mut self, values: &[Option<&str>]) -> Result<()> {
        self.row_count += 1;
        if let Some(table) = self.table.as_mut().filter(|_| self.row_count <= self.max_rows) {
            table.add_row(values.iter().map(|value| escape_controls(value.unwrap_or("NULL"))));
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        if let Some(table) = self.table {
            writeln!(self.output, "{table}")?;
        }
        if self.row_count > self.max_rows {
            writeln!(self.output, "({} more rows not shown)", self.row_count - self.max_rows)?;
        }
        Ok(self.output.flush()?)
    }
}

/// The `csv` crate cannot quote the empty string while leaving NULL unquoted, as PostgreSQL does.
struct CsvWriter<'a> {
    output: Output<'a>,
}

impl ResultWriter for CsvWriter<'_> {
    fn write_header(&mut self, names: &[&str]) -> Result<()> {
        self.write_row(&names.iter().copied().map(Some).collect::<Vec<_>>())
    }

    fn write_row(&mut self, values: &[Option<&str>]) -> Result<()> {
        for (index, value) in values.iter().enumerate() {
            if index > 0 {
                self.output.write_all(b",")?;
            }
            match value {
                // Without quotes, `\.` ends the data for psql and `COPY FROM`.
                Some(text) if ["", "\\."].contains(text) || text.contains([',', '"', '\n', '\r']) => {
                    write!(self.output, "\"{}\"", text.replace('"', "\"\""))?;
                }
                _ => self.output.write_all(value.unwrap_or_default().as_bytes())?,
            }
        }
        Ok(self.output.write_all(b"\n")?)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(self.output.flush()?)
    }
}

struct JsonWriter<'a> {
    output: Output<'a>,
    names: Vec<String>,
    types: Vec<Type>,
}

impl ResultWriter for JsonWriter<'_> {
    fn needs_types(&self) -> bool {
        true
    }

    fn set_types(&mut self, columns: &[Column]) {
        self.types = columns.iter().map(|column| column.type_().clone()).collect();
    }

    fn write_header(&mut self, names: &[&str]) -> Result<()> {
        check_distinct_names(names)?;
        self.names = names.iter().map(serde_json::to_string).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Numbers keep all their digits. NaN and the infinities, which JSON lacks, become strings.
    fn write_row(&mut self, values: &[Option<&str>]) -> Result<()> {
        let is_finite = |number: &str| number.ends_with(|last: char| last.is_ascii_digit());
        self.output.write_all(b"{")?;
        for (index, (value, column_type)) in values.iter().zip(&self.types).enumerate() {
            write!(self.output, "{}{}:", if index == 0 { "" } else { "," }, self.names[index])?;
            match value {
                Some(text) if *column_type == Type::BOOL => write!(self.output, "{}", *text == "t")?,
                Some(text) if NUMBER_TYPES.contains(column_type) && is_finite(text) => {
                    self.output.write_all(text.as_bytes())?;
                }
                _ => serde_json::to_writer(&mut self.output, value)?,
            }
        }
        Ok(self.output.write_all(b"}\n")?)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(self.output.flush()?)
    }
}
