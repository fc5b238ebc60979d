//! The definitions of schemas, relations and users, and the files of tables, as a log of transactions.

pub(crate) mod checkpoint;
pub(crate) mod commit_queue;
pub(crate) mod entries;
pub(crate) mod lineage;
pub(crate) mod log;
pub(crate) mod model;
pub(crate) mod privileges;
pub(crate) mod store_record;
pub(crate) mod temporary;
pub(crate) mod transaction;
