//! Globs that choose the plain files of an input, on a disk or in a store.
//!
//! `*`, `?`, `[a-c]` and `{a,b}` match within one name, and a name that is `**` matches any number of
//! folders. As in Spark, a folder that matches is read whole. A path that exists as it is written is
//! never taken for a glob; callers check that first.

use std::path::Path;

use globset::GlobBuilder;
use regex::Regex;

/// The part of an input's path from its first name with a wildcard onwards. The default matches
/// everything.
#[derive(Default)]
pub struct Glob {
    /// `None` stands for `**`.
    names: Vec<Option<Regex>>,
}

/// How a path relates to a [`Glob`]. It tells a walk which folders it need not enter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GlobMatch {
    /// The path matches, or lies in a folder that does.
    Whole,
    /// Something below the path may match.
    Partial,
    None,
}

impl Glob {
    /// Cuts a path before its first name with a wildcard, if it has one.
    pub fn split(path: &str) -> Option<(&str, &str)> {
        let before = &path[..path.find(['*', '?', '[', '{'])?];
        Some(before.rfind('/').map_or(("", path), |slash| (&path[..slash], &path[slash + 1..])))
    }

    pub fn parse(pattern: &str) -> Result<Glob, String> {
        let name = |name| match name {
            "**" => Ok(None),
            _ => match GlobBuilder::new(name).empty_alternates(true).build() {
                Ok(glob) => match Regex::new(&over_letters(glob.regex())) {
                    Ok(regex) => Ok(Some(regex)),
                    Err(_) => Err(format!("`{name}` is too long for a glob")),
                },
                Err(error) => Err(format!("`{name}` is not a glob: {}", error.kind())),
            },
        };
        let names = pattern.split('/').filter(|name| !name.is_empty()).map(name);
        Ok(Glob { names: names.collect::<Result<_, _>>()? })
    }

    /// Whether a search for this folder or glob could take a file at a path. A name with a wildcard stands for
    /// itself on a disk that has it, and that disk may be gone, so every such reading counts.
    pub fn selection(named: &str) -> impl Fn(&str) -> bool + use<> {
        let names = Vec::from_iter(named.split('/').filter(|name| !["", "."].contains(name)));
        let reading = |at| Some((names[..at].join("/"), Glob::parse(&names[at..].join("/")).ok()?));
        let is_start = |&at: &usize| names.get(at).is_none_or(|it| Glob::split(it).is_some());
        let readings = Vec::from_iter((0..=names.len()).filter(is_start).filter_map(reading));
        move |path| {
            readings.iter().any(|(base, glob)| {
                let rest = Path::new(path).strip_prefix(base).ok().and_then(Path::to_str);
                rest.is_some_and(|it| glob.test(it) == GlobMatch::Whole)
            })
        }
    }

    /// `relative` starts at the folder in which the glob does.
    pub fn test(&self, relative: &str) -> GlobMatch {
        // Element `n` says whether the first `n` names of the glob can match the path so far.
        let mut reached = vec![false; self.names.len() + 1];
        reached[0] = true;
        let mut names = relative.split('/').filter(|name| !name.is_empty());
        loop {
            for (at, matcher) in self.names.iter().enumerate() {
                reached[at + 1] |= reached[at] && matcher.is_none();
            }
            if reached[self.names.len()] {
                return GlobMatch::Whole;
            }
            let Some(name) = names.next() else { break };
            for (at, matcher) in self.names.iter().enumerate().rev() {
                if let Some(matcher) = matcher {
                    reached[at + 1] |= reached[at] && matcher.is_match(name);
                    reached[at] = false;
                }
            }
        }
        if reached.contains(&true) { GlobMatch::Partial } else { GlobMatch::None }
    }
}

/// `globset` writes an expression over bytes, in which `?` and `[åø]` match only half of such a letter.
/// This gives the same one over characters.
fn over_letters(over_bytes: &str) -> String {
    let (mut text, mut rest) = (b"(?s)".to_vec(), over_bytes.trim_start_matches("(?-u)"));
    while let Some((plain, escape)) = rest.split_once('\\') {
        text.extend(plain.bytes());
        let digits = escape.strip_prefix('x').and_then(|it| it.get(..2));
        rest = match digits.and_then(|it| u8::from_str_radix(it, 16).ok()) {
            Some(byte) => {
                text.push(byte);
                &escape[3..]
            }
            None => {
                text.extend([b'\\', escape.as_bytes()[0]]);
                &escape[1..]
            }
        };
    }
    String::from_utf8_lossy(&text).into_owned() + rest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_glob_takes_whole_folders_and_rules_others_out_early() {
        use GlobMatch::{None, Partial, Whole};
        for (pattern, path, expected) in [
            ("*.parquet", "a.parquet", Whole),
            ("*.parquet", "day=1/a.parquet", None),
            ("day={1,2}", "day=2/deep/a", Whole),
            ("day=[12]/*/a?", "day=1", Partial),
            ("day=[12]/*/a?", "day=3", None),
            ("day=[12]/*/a?", "day=1/x/ab", Whole),
            ("depot=?s", "depot=Ås", Whole),
            ("depot=??s", "depot=Ås", None),
            ("depot=[Å-Ø]s", "depot=Æs", Whole),
            ("depot=[ÅØ]*", "depot=Évry", None),
            ("depot=[!Å]*", "depot=Évry", Whole),
            (r"{ø,\\x41}.*", "\\x41.\n", Whole),
            ("**/a", "a", Whole),
            ("**/a", "x/y", Partial),
            ("x/**/y/a", "x/y/y/z/y/a", Whole),
            ("x/**/y/a", "x/y/z/a", Partial),
        ] {
            assert_eq!(Glob::parse(pattern).unwrap().test(path), expected, "{pattern} on {path}");
        }
        assert_eq!(Glob::split("s3://b/t/d=*/x"), Some(("s3://b/t", "d=*/x")));
        assert_eq!((Glob::split("*/x"), Glob::split("t/x")), (Some(("", "*/x")), Option::None));
        assert!(Glob::parse("{a/b}").is_err());
    }

    #[test]
    fn a_glob_that_is_too_deep_to_compile_is_refused() {
        assert!(Glob::parse(&format!("{}{}", "a{*,b".repeat(99), "}".repeat(99))).is_err());
    }
}
