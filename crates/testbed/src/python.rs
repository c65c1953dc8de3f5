//! A Python environment that installs itself, in the repository's `.venv` or in `$LAZYJOIN_TESTBED_VENV`.

use std::fs::{self, File};
use std::path::{self, PathBuf};
use std::process::Command;

use crate::Result;
use crate::error::Doing;
use crate::process::run_tool;
use crate::workdir::create_dir;

const DEFAULT_VENV: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv");

/// Installs what `user` requires unless it is there already, and returns the interpreter.
pub(crate) fn install(user: &str, requirements: &str) -> Result<PathBuf> {
    let venv = std::env::var_os("LAZYJOIN_TESTBED_VENV").unwrap_or(DEFAULT_VENV.into());
    let venv = path::absolute(venv).doing("find the Python environment")?;
    create_dir(&venv)?;
    let lock = File::create(venv.join("install.lock")).doing("create the installer's lock")?;
    lock.lock().doing("take the installer's lock")?;

    let (python, installed) =
        (venv.join("bin/python"), venv.join(format!("{user}-requirements.txt")));
    if !fs::read_to_string(&installed).is_ok_and(|text| text == requirements) {
        let (mut create, mut pip) = (Command::new("python3"), Command::new(&python));
        create.args(["-m", "venv"]).arg(&venv);
        pip.args(["-m", "pip", "install", "--quiet"]).args(requirements.lines());
        for step in [create, pip] {
            run_tool(step, |_| Ok(String::new()))?;
        }
        fs::write(installed, requirements).doing("record what was installed")?;
    }
    Ok(python)
}
