//! The secret that opens a coordinator's page. It grants nothing else.

use std::fs;
use std::path::{Path, PathBuf};

use aws_lc_rs::constant_time::verify_slices_are_equal;

use crate::KeysError;

const TOKEN_BYTES: usize = 24;
/// A token that someone has replaced by hand must still be too long to guess.
const TOKEN_CHARS_MIN: usize = 16;

/// It has no `Debug`, so that it cannot slip into a log.
pub struct Token(String);

impl Token {
    pub fn load(folder: impl AsRef<Path>) -> Result<Token, KeysError> {
        let path = Token::file(folder.as_ref());
        match fs::read_to_string(&path).map(|text| text.trim().to_owned()) {
            Ok(text)
                if text.len() >= TOKEN_CHARS_MIN
                    && text.bytes().all(|it| it.is_ascii_alphanumeric()) =>
            {
                Ok(Token(text))
            }
            Ok(_) => Err(KeysError::WeakToken { path, chars_min: TOKEN_CHARS_MIN }),
            Err(cause) => Err(KeysError::Read { path, cause }),
        }
    }

    /// Takes the same time however much of `shown` is right.
    pub fn matches(&self, shown: &str) -> bool {
        verify_slices_are_equal(self.0.as_bytes(), shown.as_bytes()).is_ok()
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    pub(crate) fn generate() -> Token {
        let mut bytes = [0; TOKEN_BYTES];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random source");
        Token(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
    }

    pub(crate) fn file(folder: &Path) -> PathBuf {
        folder.join("page.token")
    }
}
