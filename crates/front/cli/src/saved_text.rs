//! Reads the text files that users write, as their editors and shells save them.

use std::path::Path;

/// It is UTF-8, unless a byte-order mark says UTF-16. If it has no LF, its lines end in CR.
pub fn read(path: &Path) -> Result<String, String> {
    let bytes = std::fs::read(path).map_err(|error| error.to_string())?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (_, encoding, true) => {
            Err(format!("it is not valid {}; save it as UTF-8", encoding.name()))
        }
        (text, ..) if text.contains('\n') => Ok(text.into_owned()),
        (text, ..) => Ok(text.replace('\r', "\n")),
    }
}
