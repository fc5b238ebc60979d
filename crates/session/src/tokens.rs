//! Bearer tokens, which any coordinator with the same store and cluster secret can verify.
//!
//! A token is `EXPIRY.USER.SIGNATURE`. The signature also covers a hash of the user's password, so a token ends
//! with a dropped user or a changed password.

use std::time::{Duration, SystemTime};

use aws_lc_rs::{constant_time, hmac};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use plimsoll_protocol::{Result, bail, error};

use crate::identity::build_stale_users_error;
use crate::{Identity, Service};

/// Much longer than the difference between two coordinators' clocks, which shortens or extends it.
const TOKEN_LIFETIME: Duration = Duration::from_hours(24);
/// The wait for the catalog if no cached user matches a token. It delays no user that this coordinator has seen.
const UNKNOWN_TOKEN_TIMEOUT: Duration = Duration::from_secs(20);

fn get_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn build_token(key: &hmac::Key, expiry_seconds: u64, user_name: &str, password_hash: &[u8]) -> String {
    let claims = format!("{expiry_seconds}.{}.", BASE64.encode(user_name));
    let signature = hmac::sign(key, &[claims.as_bytes(), password_hash].concat());
    claims + &BASE64.encode(signature)
}

/// Returns the expiry and the user name, without verifying them.
fn parse_claims(token: &str) -> Option<(u64, String)> {
    let mut fields = token.split('.');
    Some((fields.next()?.parse().ok()?, String::from_utf8(BASE64.decode(fields.next()?).ok()?).ok()?))
}

impl Service {
    pub fn issue_token(&self, key: &hmac::Key, identity: &Identity) -> Result<String> {
        // In this order, a password that changes in between cannot give the old login a token for the new one.
        let password_hash = self.find_password_hash(&identity.user_name).map(|(_, hash)| hash);
        self.refresh_identity(identity)?;
        let expiry_seconds = get_unix_seconds(SystemTime::now() + TOKEN_LIFETIME);
        Ok(build_token(key, expiry_seconds, &identity.user_name, &password_hash.unwrap_or_default()))
    }

    pub async fn verify_token(&self, key: &hmac::Key, token: &str) -> Result<Identity> {
        let build_error = || {
            error!(
                InvalidAuthorization,
                "the token is invalid, or its user was dropped or has a new password; log in again"
            )
        };
        let (expiry_seconds, user_name) = parse_claims(token).ok_or_else(build_error)?;
        if expiry_seconds <= get_unix_seconds(SystemTime::now()) {
            bail!(InvalidAuthorization, "the token has expired; log in again");
        }
        let verify_signature = || {
            let (identity, password_hash) = self.find_password_hash(&user_name)?;
            let expected = build_token(key, expiry_seconds, &user_name, &password_hash);
            constant_time::verify_slices_are_equal(expected.as_bytes(), token.as_bytes())
                .ok()
                .map(|()| identity)
        };
        if let Some(identity) = verify_signature() {
            return Ok(identity);
        }
        // Another coordinator may have just created the user or changed the password.
        let is_current = self.try_refresh_catalog(UNKNOWN_TOKEN_TIMEOUT).await;
        verify_signature().ok_or_else(|| if is_current { build_error() } else { build_stale_users_error() })
    }
}
