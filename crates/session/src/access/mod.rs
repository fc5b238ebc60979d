//! Who may do what: roles, privileges and the statements that change them.
//!
//! Every name in a query passes [`Resolver::authorize_read`](crate::resolver::Resolver::authorize_read) before it is
//! opened, for each execution and on each protocol. Shared passes and the partition cache serve only plans that have passed.

mod acl;
mod command;
mod files;
mod foreign_files;
mod grants;
mod object;
mod ownership;
mod reads;
mod rights;
mod roles;
pub mod tables;

pub use self::command::{
    AccessCommand, GrantAction, GrantTarget, Membership, OwnedTarget, RoleCommand, RoleName, RoleOptions,
};
pub use self::foreign_files::TableOrigin;
pub use self::object::{Object, ObjectKind, PRIVILEGE_NAMES, plan_acl_removals};
pub use self::rights::{Rights, list_groups};
