//! Membership, admission, stage scheduling, retry and publication.
