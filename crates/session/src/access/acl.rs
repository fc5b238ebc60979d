//! Changes to one access control list. It has at most one entry for each grantee and grantor, and no empty one.

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Grant, Owner, Privileges};

use super::rights::{PUBLIC, READERS, WRITERS};
use super::{GrantAction, Object, Rights};

pub fn add_grant(grants: &mut Vec<Grant>, added: Grant) {
    match grants.iter_mut().find(|grant| (&grant.grantee, &grant.grantor) == (&added.grantee, &added.grantor))
    {
        Some(grant) => {
            grant.privileges = grant.privileges | added.privileges;
            grant.grant_options = grant.grant_options | added.grant_options;
        }
        None if (added.privileges | added.grant_options).is_empty() => {}
        None => grants.push(added),
    }
}

/// Returns `grants` with `new_owner` wherever they have `owner`.
pub fn replace_owner(grants: Vec<Grant>, owner: &Owner, new_owner: &Owner) -> Vec<Grant> {
    let replace_role = |role: Owner| if role == *owner { new_owner.clone() } else { role };
    let mut replaced = Vec::new();
    for grant in grants {
        let (grantee, grantor) = (replace_role(grant.grantee), replace_role(grant.grantor));
        add_grant(&mut replaced, Grant { grantee, grantor, ..grant });
    }
    replaced
}

#[derive(Clone)]
pub struct AclEditor<'a> {
    catalog: &'a Catalog,
    object: &'a Object,
    pub grants: Vec<Grant>,
}

impl<'a> AclEditor<'a> {
    pub fn new(catalog: &'a Catalog, object: &'a Object) -> Self {
        Self { catalog, object, grants: object.get_grants(catalog) }
    }

    /// An owner has all of them, whatever its privileges.
    fn sum_grant_options(&self, roles: &[Owner]) -> Privileges {
        if roles.contains(&self.object.owner) {
            return self.object.get_kind().get_all_privileges();
        }
        let grants = self.grants.iter().filter(|grant| roles.contains(&grant.grantee));
        grants.fold(Privileges::NONE, |sum, grant| sum | grant.grant_options)
    }

    fn sum_inherited_options(&self, role: &Owner) -> Privileges {
        self.sum_grant_options(&Rights::compute(self.catalog, self.catalog.get_owner_name(role), false).roles)
    }

    /// Returns the role in whose name `rights` can pass on the most of `privileges`, and those privileges.
    pub fn choose_grantor(&self, rights: &Rights, privileges: Privileges) -> (Owner, Privileges) {
        let roles =
            if rights.is_administrator { std::slice::from_ref(&self.object.owner) } else { &rights.roles };
        let candidates =
            roles.chunks(1).map(|role| (role[0].clone(), self.sum_grant_options(role) & privileges));
        candidates.rev().max_by_key(|(_, options)| options.count_members()).expect("rights have a role")
    }

    pub fn apply_action(
        &mut self,
        action: &GrantAction,
        grantor: &Owner,
        grantee: &Owner,
        privileges: Privileges,
    ) -> Result<()> {
        if action.is_grant {
            return self.grant_privileges(grantor, grantee, privileges, action.has_grant_option);
        }
        // Whoever revokes from PUBLIC expects that only the roles with a grant of their own remain.
        let builtin_groups = [READERS, WRITERS].into_iter().filter(|_| *grantee == PUBLIC);
        for grantee in builtin_groups.chain([grantee.clone()]) {
            let removed = if action.has_grant_option { Privileges::NONE } else { privileges };
            let revoked =
                Grant { grantee, grantor: grantor.clone(), privileges: removed, grant_options: privileges };
            self.remove_grant(revoked, action.cascade)?;
        }
        Ok(())
    }

    fn grant_privileges(
        &mut self,
        grantor: &Owner,
        grantee: &Owner,
        privileges: Privileges,
        has_grant_option: bool,
    ) -> Result<()> {
        if has_grant_option && [PUBLIC, READERS, WRITERS].contains(grantee) {
            bail!(InvalidGrant, "grant options can only be granted to roles");
        }
        if has_grant_option && *grantor != self.object.owner {
            let mut without_grantee = self.clone();
            without_grantee.remove_grantee(grantee)?;
            if !without_grantee.sum_inherited_options(grantor).contains(privileges) {
                bail!(InvalidGrant, "grant options cannot be granted back to your own grantor");
            }
        }
        let grant_options = if has_grant_option { privileges } else { Privileges::NONE };
        let (grantee, grantor) = (grantee.clone(), grantor.clone());
        add_grant(&mut self.grants, Grant { grantee, grantor, privileges, grant_options });
        Ok(())
    }

    /// Removes all grants to `grantee`, and those that depend on them.
    pub fn remove_grantee(&mut self, grantee: &Owner) -> Result<()> {
        while let Some(grant) = self.grants.iter().find(|grant| grant.grantee == *grantee) {
            self.remove_grant(grant.clone(), true)?;
        }
        Ok(())
    }

    /// With `cascade`, this also removes what was granted under the options that are lost.
    pub fn remove_grant(&mut self, revoked: Grant, cascade: bool) -> Result<()> {
        let mut pending = vec![revoked];
        while let Some(Grant { grantee, grantor, privileges, grant_options }) = pending.pop() {
            let mut grants = self.grants.iter_mut();
            let Some(grant) = grants.find(|grant| grant.grantee == grantee && grant.grantor == grantor)
            else {
                continue;
            };
            let removed_options = grant.grant_options & grant_options;
            grant.privileges = grant.privileges - privileges;
            grant.grant_options = grant.grant_options - grant_options;
            self.grants.retain(|grant| !grant.privileges.is_empty());
            let lost = removed_options - self.sum_inherited_options(&grantee);
            for dependent in &self.grants {
                if dependent.grantor == grantee && !(dependent.privileges & lost).is_empty() {
                    if !cascade {
                        bail!(DependentObjects, "dependent privileges exist on {}; use CASCADE", self.object);
                    }
                    pending.push(Grant { privileges: lost, grant_options: lost, ..dependent.clone() });
                }
            }
        }
        Ok(())
    }
}
