//! Lists a bucket whose keys are arbitrary strings.
//!
//! `object_store` rejects a whole page of a listing if one key has an empty segment or a control character. So its
//! HTTP client removes such keys from the response's body, and attaches the complete page as an extension.

use std::ops::Range;
use std::time::SystemTime;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::aws::AmazonS3;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use plimsoll_protocol::{Result, error};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::{Entries, FileEntry, SILENCE_TIMEOUT, TimedClient, convert_storage_error, send_request};

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(rename = "ListBucketResult", rename_all = "PascalCase", default)]
struct Page {
    contents: Vec<Object>,
    common_prefixes: Vec<CommonPrefix>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    is_truncated: bool,
    /// A server that fails after it has begun the body can only append its error.
    #[serde(skip_serializing)]
    error: Option<IgnoredAny>,
}

/// The variant is the name of the body's root element. A response with status 200 can hold an error instead.
#[derive(Deserialize)]
enum Body {
    ListBucketResult(Page),
}

/// The client retries an error of this kind.
fn parse_page(body: &[u8]) -> Result<Page, HttpError> {
    let build_error =
        |cause: String| HttpError::new(HttpErrorKind::Interrupted, error!(Io, "invalid listing: {cause}"));
    let Body::ListBucketResult(mut page) =
        quick_xml::de::from_reader(body).map_err(|source| build_error(source.to_string()))?;
    if page.error.is_some() {
        return Err(build_error("ListBucketResult has an Error element".into()));
    }
    page.next_continuation_token.take_if(|token| token.is_empty());
    if page.is_truncated && page.next_continuation_token.is_none() {
        return Err(build_error("IsTruncated is true, but there is no NextContinuationToken".into()));
    }
    Ok(page)
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Object {
    key: String,
    size: u64,
    last_modified: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    e_tag: Option<String>,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

/// The extension of a request whose caller reads the attached [`Page`], so that the body needs no keys.
#[derive(Clone)]
struct OmitKeys;

#[derive(Debug)]
pub struct ListingConnector;

impl HttpConnector for ListingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ListingClient(TimedClient::new(options)?)))
    }
}

#[derive(Debug)]
struct ListingClient(TimedClient);

#[async_trait]
impl HttpService for ListingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().unwrap_or_default().split('&').any(|pair| pair == "list-type=2");
        let omits_keys = request.extensions().get::<OmitKeys>().is_some();
        let response = send_request(&self.0, request, SILENCE_TIMEOUT).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (mut parts, body) = response.into_parts();
        let page = parse_page(&body.bytes().await?)?;
        let is_kept = |key: &str| !omits_keys && Path::parse(key).is_ok();
        let filtered = Page {
            contents: page.contents.iter().filter(|object| is_kept(&object.key)).cloned().collect(),
            common_prefixes: page
                .common_prefixes
                .iter()
                .filter(|entry| is_kept(&entry.prefix))
                .cloned()
                .collect(),
            next_continuation_token: page.next_continuation_token.clone(),
            is_truncated: page.is_truncated,
            error: None,
        };
        let body = quick_xml::se::to_string(&filtered)
            .map_err(|source| HttpError::new(HttpErrorKind::Decode, source))?;
        parts.extensions.insert(page);
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

async fn request_page(bucket: &AmazonS3, prefix: &str, mut options: PaginatedListOptions) -> Result<Page> {
    options.extensions.insert(OmitKeys);
    let response = bucket.list_paginated(Some(prefix).filter(|prefix| !prefix.is_empty()), options).await;
    let mut response = response.map_err(convert_storage_error)?;
    let page = response.result.extensions.remove().expect("the client attaches each page");
    Ok(Page { next_continuation_token: response.page_token, ..page })
}

/// Requests one page of the keys of `root_prefix` at all depths, from the first of the ascending `prefixes` on.
/// Returns the entries of the leading prefixes whose keys are all in it.
pub async fn list_leading_prefixes(
    bucket: &AmazonS3,
    root_prefix: &str,
    prefixes: &[&str],
) -> Result<Vec<Entries>> {
    let offset = prefixes.first().and_then(|prefix| prefix.strip_suffix('/')).map(str::to_owned);
    let page =
        request_page(bucket, root_prefix, PaginatedListOptions { offset, ..Default::default() }).await?;
    let objects = &page.contents[..];
    // Only in a sorted page does a later key show that a prefix has no more.
    if !objects.is_sorted_by_key(|object| &object.key) || !page.common_prefixes.is_empty() {
        return Ok(Vec::new());
    }
    let collect_entries = |&prefix: &&str| {
        let objects = &objects[objects.partition_point(|object| *object.key <= *prefix)..];
        let count = objects.partition_point(|object| object.key.starts_with(prefix));
        let mut entries = Entries { is_atomic: true, ..Default::default() };
        for Object { key, size, e_tag, .. } in &objects[..count] {
            let name = &key[prefix.len()..];
            match name.split_once('/') {
                Some((directory, _)) => entries.directories.push(directory.into()),
                None => entries.files.push(describe_object(name, *size, e_tag.as_deref())),
            }
        }
        (count < objects.len() || page.next_continuation_token.is_none()).then_some(entries)
    };
    Ok(prefixes.iter().map_while(collect_entries).collect())
}

/// Lists up to `page_limit` pages. Returns `None` if no key has `prefix`.
pub async fn list_prefix(bucket: &AmazonS3, prefix: &str, page_limit: usize) -> Result<Option<Entries>> {
    let get_name = |key: &str| key.strip_prefix(prefix).map(str::to_owned);
    let mut options = PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
    let mut entries = Entries { is_atomic: true, ..Default::default() };
    for _ in 0..page_limit {
        let page = request_page(bucket, prefix, options.clone()).await?;
        entries.files.extend(page.contents.iter().filter_map(|object| {
            Some(describe_object(&get_name(&object.key)?, object.size, object.e_tag.as_deref()))
        }));
        let prefixes = page.common_prefixes.iter();
        entries.directories.extend(prefixes.filter_map(|entry| get_name(entry.prefix.strip_suffix('/')?)));
        options.page_token = page.next_continuation_token;
        if options.page_token.is_none() {
            break;
        }
        entries.is_atomic = false;
    }
    let exists = !entries.files.is_empty() || !entries.directories.is_empty() || options.page_token.is_some();
    // The key of a directory's marker object is the prefix itself.
    entries.files.retain(|file| !file.name.is_empty());
    Ok(exists.then_some(entries))
}

pub async fn list_key_range(
    bucket: &AmazonS3,
    prefix: &str,
    names: &Range<String>,
) -> Result<Vec<(FileEntry, SystemTime)>> {
    let offset = Some(format!("{prefix}{}", names.start));
    let mut options = PaginatedListOptions { offset, delimiter: Some("/".into()), ..Default::default() };
    let mut files = Vec::new();
    loop {
        let page = request_page(bucket, prefix, options.clone()).await?;
        for Object { key, size, last_modified, e_tag } in &page.contents {
            match key.strip_prefix(prefix) {
                Some(name) if *name >= *names.end => return Ok(files),
                Some(name) if *name >= *names.start => {
                    let time = chrono::DateTime::parse_from_rfc3339(last_modified)
                        .map_err(|source| error!(Io, "invalid listing: LastModified of {key}: {source}"))?;
                    files.push((describe_object(name, *size, e_tag.as_deref()), time.into()));
                }
                _ => {}
            }
        }
        options.page_token = page.next_continuation_token;
        if options.page_token.is_none() {
            return Ok(files);
        }
    }
}

pub fn describe_object(name: &str, bytes: u64, entity_tag: Option<&str>) -> FileEntry {
    FileEntry { name: name.into(), bytes, version: entity_tag.unwrap_or("*").into() }
}
