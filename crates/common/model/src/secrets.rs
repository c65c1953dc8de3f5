//! Tells a URL that carries credentials from one that only names a place.
//!
//! In a store's URL, `?` is a wildcard and `name=value` is a partition's folder, so neither alone shows a query.

use crate::{Failure, ICEBERG_PREFIX, Url};

/// Parts of the names under which stores and catalogs take a secret.
const SECRET_WORDS: [&str; 8] =
    ["auth", "credential", "delegation", "key", "password", "secret", "sig", "token"];
const SECRET_NAMES: [&str; 5] =
    ["access_token", "accountkey", "sharedaccesssignature", "sig", "token"];

/// Refuses a name or a place that is a URL with credentials, whatever its scheme. The error repeats none of it.
pub fn refuse_secrets(text: &str) -> Result<(), Failure> {
    let is_scheme = |it: &str| it.chars().all(|c| c.is_ascii_alphanumeric() || "+:".contains(c));
    let has_secret = match text.trim_start().split_once("://") {
        Some((scheme, rest)) => {
            is_scheme(scheme) && (has_password(rest, Url::is_meant_by(text)) || has_query(rest))
        }
        None => text.starts_with(ICEBERG_PREFIX) && has_query(text),
    };
    if has_secret { Err(Failure::BadUrl) } else { Ok(()) }
}

/// A statement is stored as it was typed, so this looks at every URL of a store in it, even in a comment.
/// Other URLs there are taken for data.
pub fn refuse_secrets_within(statement: &str) -> Result<(), Failure> {
    let words = statement.split(|c: char| c.is_whitespace() || "'\"$".contains(c));
    let words = words.map(|it| it.trim_start_matches(|c: char| !c.is_alphanumeric()));
    words.filter(|it| Url::is_meant_by(it)).try_for_each(refuse_secrets)
}

/// A secret key may have a slash, so the `@` need not come before the path. Azure has `CONTAINER@HOST`.
fn has_password(rest: &str, is_store: bool) -> bool {
    let authority = rest.split('/').next().unwrap_or_default();
    let is_port = |it: &str| it.parse::<u16>().is_ok();
    let has_pair = authority.split_once(':').is_some_and(|(_, after)| !is_port(after));
    (has_pair && rest.contains('@')) || (!is_store && authority.contains('@'))
}

/// After a `?`, it has one parameter with a telling name, or else several. Folders' names often have
/// the other separators, so only a known name counts after those.
fn has_query(rest: &str) -> bool {
    let names_in = |text: &str| {
        let parameters =
            text.split(['?', '#', ';', '&']).skip(1).filter_map(|it| it.split_once('='));
        let names = parameters.map(|(name, _)| name.to_ascii_lowercase());
        Vec::from_iter(names.filter(|name| !name.contains('/')))
    };
    let query = names_in(&rest[rest.find('?').unwrap_or(rest.len())..]);
    query.len() > 1
        || query.iter().any(|name| SECRET_WORDS.iter().any(|it| name.contains(it)))
        || names_in(rest).iter().any(|name| SECRET_NAMES.contains(&&**name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signed_urls_are_refused_and_globs_and_partitions_are_not() {
        let signed = "az://c/t?sv=1&sp=rl&sig=x az://c/t/?SIG=a/b https://a.example/c?sig=x \
                      s3://b/t?X-Amz-Signature=x gs://b/t?access_token=x hdfs://n/t?delegation=x \
                      az://c/t;AccountKey=x s3://b/t?a=1&b=2 iceberg:c.n.t?token=x ftp://id:x@h/t \
                      hdfs://id:x/y@n/t s3://b/t#token=x https://x@h/t";
        for text in signed.split(' ') {
            assert_eq!(refuse_secrets(text), Err(Failure::BadUrl), "{text}");
        }
        let plain = "s3://b/day=0?/key=1/hour=?/token=2 s3://b/t/part-?.parquet s3://b/R&D/key=1 \
                     abfss://c@a.example/t hdfs://n:8020/t@v3 s3://b/da?=1 s3://b/t#night-key \
                     s3://b/batch#2_key=7 s3://b/cat=x;monkey=1;c=2 \
                     url='https://h/?token=1' t?key=1 iceberg:c.n.t@2027-01-01T00:00:00";
        for text in plain.split(' ') {
            assert_eq!(refuse_secrets(text), Ok(()), "{text}");
        }
    }
}
