//! Keeps a key with `//` from failing a whole listing, as it would in the `object_store` crate.
//!
//! An empty object with such a key only stands for a folder, and is left out. Readers disagree on whether any other
//! is a part of its folder, so that is refused by name.

/// Stands for the folder between two slashes, in the listing of one level.
pub(crate) const EMPTY_NAME: &str = "\u{f8ff}";

/// The element of an object and of its name, and what shows that it is empty. First in S3, then in Azure.
const OBJECTS: [[&str; 3]; 2] =
    [["Contents", "Key", "<Size>0<"], ["Blob", "Name", "<Content-Length>0<"]];
const FOLDERS: [[&str; 2]; 2] = [["CommonPrefixes", "Prefix"], ["BlobPrefix", "Name"]];

/// Returns a `page` that the crate can parse, or the key that is in the way.
pub(super) fn mend(page: &str) -> Result<String, String> {
    let mut page = page.to_owned();
    for [element, name, no_bytes] in OBJECTS {
        page = edit(&page, element, name, |entry, key| match entry.contains(no_bytes) {
            true => Ok(String::new()),
            false => Err(key.to_owned()),
        })?;
    }
    for [element, name] in FOLDERS {
        page = edit(&page, element, name, |entry, _| {
            Ok(entry.replace("//", &format!("/{EMPTY_NAME}/")))
        })?;
    }
    Ok(page)
}

/// Replaces each `element` whose `name` has two slashes. Text in XML has no `<`, so no key can pass for a tag.
fn edit(
    page: &str,
    element: &str,
    name: &str,
    replace: impl Fn(&str, &str) -> Result<String, String>,
) -> Result<String, String> {
    let [open, close, name] =
        [format!("<{element}>"), format!("</{element}>"), format!("<{name}>")];
    let mut edited = String::with_capacity(page.len());
    for piece in page.split_inclusive(&close) {
        let (before, entry) = piece.split_at(piece.find(&open).unwrap_or(piece.len()));
        let key = entry.split_once(&name).and_then(|(_, rest)| rest.split('<').next());
        edited.push_str(before);
        match key.filter(|it| it.contains("//")) {
            Some(key) => edited.push_str(&replace(entry, key)?),
            None => edited.push_str(entry),
        }
    }
    Ok(edited)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_markers_are_left_out_of_either_kind_of_page() {
        let s3 =
            |key: &str, size| format!("<Contents><Key>{key}</Key><Size>{size}</Size></Contents>");
        let azure = |key: &str, size| {
            format!(
                "<Blob><Name>{key}</Name><M>a//b</M><Content-Length>{size}</Content-Length></Blob>"
            )
        };
        for object in [s3, azure] {
            let page = |middle| {
                format!("<R x='a://b'>{}{middle}{}</R>", object("a/1", 9), object("b/", 0))
            };
            assert_eq!(mend(&page(object("a//", 0))), Ok(page(String::new())));
            assert_eq!(mend(&page(object("a//2", 10))), Err("a//2".into()));
        }
        let folder = |name| format!("<CommonPrefixes><Prefix>a/{name}/</Prefix></CommonPrefixes>");
        assert_eq!(mend(&folder("")), Ok(folder(EMPTY_NAME)));
    }
}
