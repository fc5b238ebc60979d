//! Statements that add rows to a managed table. The coordinator itself writes those that come from the client.

mod buffer;
mod copy;
mod defaults;
mod insertion;
mod literal_rows;
mod target;
mod writer;

pub use buffer::{BufferedTable, InsertBuffer};
pub use copy::{CopyInput, CopyRequest};
pub use insertion::{INSERTED_ROWS_NAME, bind_returning};
pub use literal_rows::{Entry, Literal, LiteralRows};
pub use target::WriteTarget;
