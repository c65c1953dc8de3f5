//! Cuts one page out of a sorted list of objects, by S3's rules.

use s3s::dto::Object;

/// S3's own limit.
const KEYS_MAX: usize = 1000;

pub(crate) struct Query<'a> {
    pub prefix: &'a str,
    pub delimiter: Option<&'a str>,
    /// Only later keys are listed.
    pub after: &'a str,
    pub keys_max: Option<i32>,
}

#[derive(Default)]
pub(crate) struct Page {
    pub objects: Vec<(String, Object)>,
    /// The prefixes that stand for all keys which have the delimiter after the query's prefix.
    pub folders: Vec<String>,
    /// The page's last key or folder, if more follow.
    pub next: Option<String>,
}

impl Query<'_> {
    pub fn keys_max(&self) -> usize {
        self.keys_max.map_or(KEYS_MAX, |it| (it.max(0) as usize).min(KEYS_MAX))
    }

    /// `sorted` may begin anywhere up to the first key of the page.
    pub fn page(&self, sorted: impl Iterator<Item = (String, Object)>) -> Page {
        let (mut page, mut last) = (Page::default(), None);
        for (key, object) in sorted.filter(|(key, _)| key.as_str() > self.after) {
            let Some(rest) = key.strip_prefix(self.prefix) else { continue };
            let delimiter = self.delimiter.filter(|it| !it.is_empty());
            let end = delimiter.and_then(|it| Some(rest.find(it)? + it.len()));
            let folder = end.map(|end| key[..self.prefix.len() + end].to_owned());
            if folder.is_some() && (folder == last || folder.as_deref() == Some(self.after)) {
                continue;
            }
            if page.objects.len() + page.folders.len() == self.keys_max() {
                return Page { next: last, ..page };
            }
            last = Some(folder.clone().unwrap_or_else(|| key.clone()));
            match folder {
                Some(folder) => page.folders.push(folder),
                None => page.objects.push((key, object)),
            }
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_any_size_list_each_key_or_folder_once() {
        let keys = ["s/z", "t/a", "t/b/1", "t/b/2", "t/c", "t/d/", "u"];
        for (delimiter, expected) in
            [(None, &keys[1..6]), (Some("/"), &["t/a", "t/b/", "t/c", "t/d/"])]
        {
            for keys_max in 1..7 {
                let (mut listed, mut next) = (Vec::new(), Some(String::new()));
                while let Some(after) = &next {
                    let query = Query { prefix: "t/", delimiter, after, keys_max: Some(keys_max) };
                    let page = query.page(keys.iter().map(|&it| (it.into(), Object::default())));
                    assert!(page.objects.len() + page.folders.len() <= keys_max as usize);
                    listed.extend(page.objects.into_iter().map(|it| it.0).chain(page.folders));
                    next = page.next;
                }
                listed.sort();
                assert_eq!(listed, expected);
            }
        }
    }
}
