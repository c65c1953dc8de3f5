//! Finds the folders that lie above a mount point on its own volume, which its path does not show.
//! A container is often given only a part of a volume, and that may be a part of a table.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

pub(super) struct Mounts(Vec<Mount>);

struct Mount {
    device: Vec<u8>,
    /// The folder's path on its volume, or on its file server.
    origin: PathBuf,
    point: PathBuf,
}

impl Mounts {
    /// There are none on a system that does not list them as Linux does.
    pub fn of_this_process() -> Mounts {
        Mounts::parse(&std::fs::read("/proc/self/mountinfo").unwrap_or_default())
    }

    pub fn parse(mountinfo: &[u8]) -> Mounts {
        let mount = |line: &[u8]| {
            let words = Vec::from_iter(line.split(|&byte| byte == b' '));
            let &[_, _, device, root, point, ..] = &words[..] else { return None };
            let source = words.iter().skip_while(|&&word| word != b"-").nth(2)?;
            let export = source.windows(2).position(|it| it == b":/").map(|at| &source[at + 1..]);
            let origin = unescaped(&[export.unwrap_or_default(), root].concat());
            Some(Mount { device: device.to_vec(), origin, point: unescaped(point) })
        };
        Mounts(mountinfo.split(|&byte| byte == b'\n').filter_map(mount).collect())
    }

    /// If `real` is a mount point, each folder above it on its volume, with the name that leads on
    /// to `real`, and the paths under which other mounts show that folder.
    pub fn above<'a>(&'a self, real: &Path) -> impl Iterator<Item = (&'a Path, Vec<PathBuf>)> {
        let mount = self.0.iter().rfind(|it| it.point == real);
        mount.into_iter().flat_map(move |mount| {
            mount.origin.ancestors().filter_map(move |child| {
                let folder = child.parent()?;
                let views = self.0.iter().filter(|it| it.device == mount.device);
                let view = |it: &Mount| {
                    let path = it.point.join(folder.strip_prefix(&it.origin).ok()?);
                    self.shows(it, &path).then_some(path)
                };
                Some((child, views.filter_map(view).collect()))
            })
        })
    }

    /// Whether no other mount covers the path.
    fn shows(&self, mount: &Mount, path: &Path) -> bool {
        let over = self.0.iter().filter(|it| path.starts_with(&it.point));
        over.max_by_key(|it| it.point.as_os_str().len()).is_some_and(|it| std::ptr::eq(it, mount))
    }
}

/// The kernel writes a space as `\040`.
fn unescaped(mut text: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    while let [first, rest @ ..] = text {
        let digits = rest.get(..3).filter(|_| *first == b'\\');
        let code = digits.and_then(|it| u8::from_str_radix(str::from_utf8(it).ok()?, 8).ok());
        bytes.push(code.unwrap_or(*first));
        text = &rest[if code.is_some() { 3 } else { 0 }..];
    }
    PathBuf::from(OsString::from_vec(bytes)).components().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folders_above_a_mount_are_found_under_other_mounts_of_its_volume() {
        let mounts = Mounts::parse(
            b"1 0 8:1 / / rw - ext4 /dev/sda1 rw\n\
              2 1 0:9 / /lake rw shared:1 - nfs4 nas:/all/my\\040lake rw\n\
              3 1 0:9 / /in rw - nfs4 nas:/all/my\\040lake/t/data rw\n\
              4 1 8:1 /lake/u /covered rw - ext4 /dev/sda1 rw\n",
        );
        let above = |point: &str| format!("{:?}", Vec::from_iter(mounts.above(Path::new(point))));
        assert_eq!(
            above("/in"),
            r#"[("/all/my lake/t/data", ["/lake/t"]), ("/all/my lake/t", ["/lake/"]), ("/all/my lake", []), ("/all", [])]"#
        );
        assert_eq!(above("/covered"), r#"[("/lake/u", []), ("/lake", ["/"])]"#);
        assert_eq!(above("/"), "[]");
    }
}
