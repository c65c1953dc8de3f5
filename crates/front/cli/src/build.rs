//! This program's version, and the commit that the build script found.

use lazyjoin_model::Build;

pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("LAZYJOIN_COMMIT"), ")");

pub fn this() -> Build {
    Build { version: env!("CARGO_PKG_VERSION").into(), commit: env!("LAZYJOIN_COMMIT").into() }
}
