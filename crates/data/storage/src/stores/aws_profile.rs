//! The profile that `AWS_PROFILE` names in `~/.aws/config` and `~/.aws/credentials`, which
//! `object_store` does not read.
//!
//! The region, the endpoint, fixed keys and `credential_process` are handled here. A profile that
//! assumes a role or uses single sign-on is resolved by `aws configure export-credentials`, so that
//! it shares that command's cached login, and Amazon's SDK need not be linked.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use chrono::{DateTime, TimeDelta, Utc};
use lazyjoin_protocol::{Fault, is_lack_of_descriptors};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use serde::Deserialize;
use tokio::process::Command;
use tokio::sync::Mutex;

use super::Variables;
use crate::Result;
use crate::fault::{refusal, transient};

/// Credentials are fetched again this long before they expire, so that none expires in a retry.
const RENEWAL_MARGIN: TimeDelta = TimeDelta::minutes(2);
/// How long keys from a file are used before it is read again. Tools that write temporary keys there
/// state no expiry.
const FILE_KEYS_LIFE: TimeDelta = TimeDelta::minutes(1);
const COMMAND_TIME_MAX: Duration = Duration::from_secs(60);

/// One profile's settings from both files. It is empty if there are no such files.
pub(super) struct Profile {
    name: String,
    /// The path of each file, and whether its sections are named `profile NAME`.
    files: [(String, bool); 2],
    settings: Variables,
}

impl Profile {
    pub fn read(variables: &Variables) -> Result<Profile> {
        let chosen = variables.get("AWS_PROFILE").or(variables.get("AWS_DEFAULT_PROFILE"));
        let home = variables.get("HOME").map_or("", String::as_str);
        let path = |variable, name| {
            variables.get(variable).cloned().unwrap_or_else(|| format!("{home}/.aws/{name}"))
        };
        let files = [
            (path("AWS_CONFIG_FILE", "config"), true),
            (path("AWS_SHARED_CREDENTIALS_FILE", "credentials"), false),
        ];
        let name = chosen.cloned().unwrap_or("default".into());
        let profile = Profile { name, files, settings: Variables::new() };
        match profile.read_settings().map_err(|it| Fault::StorageUnavailable(it.to_string()))? {
            Some(settings) => Ok(Profile { settings, ..profile }),
            None if chosen.is_none() => Ok(profile),
            None => Err(Fault::StorageRefused(format!(
                "there is no profile `{}` in {} or {}",
                profile.name, profile.files[0].0, profile.files[1].0
            ))),
        }
    }

    /// Fills in what the variables leave open. Returns the profile's credentials, if it has some
    /// and the variables have none.
    pub fn apply_to(self, variables: &mut Variables) -> Option<AwsCredentialProvider> {
        let mut fill = |names: &[&str], setting| {
            if let Some(value) = self.settings.get(setting)
                && !names.iter().any(|&name| variables.contains_key(name))
            {
                variables.insert(names[0].into(), value.clone());
            }
        };
        fill(&["AWS_REGION", "AWS_DEFAULT_REGION"], "region");
        for setting in ["s3.endpoint_url", "endpoint_url"] {
            fill(&["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT"], setting);
        }
        let has_own = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_WEB_IDENTITY_TOKEN_FILE"];
        let has_own = has_own.iter().any(|&name| variables.contains_key(name));
        let has_some = self.settings.contains_key("aws_access_key_id") || self.command().is_some();
        (has_some && !has_own)
            .then(|| Arc::new(ProfileCredentials { profile: self, cached: Mutex::default() }) as _)
    }

    /// `None` if neither file has the profile. The file of credentials overrides the other. A file
    /// that cannot be read counts as empty, unless that is for lack of descriptors.
    fn read_settings(&self) -> io::Result<Option<Variables>> {
        let mut found: Option<Variables> = None;
        for (path, has_prefix) in &self.files {
            let text = match fs::read_to_string(path) {
                Err(error) if is_lack_of_descriptors(&error.to_string()) => return Err(error),
                text => text.unwrap_or_default(),
            };
            let prefixed = has_prefix.then(|| section(&text, &format!("profile {}", self.name)));
            let is_bare = !has_prefix || self.name == "default";
            let own = prefixed.flatten().or(section(&text, &self.name).filter(|_| is_bare));
            if let Some(own) = own {
                let services = own.get("services");
                let services = services.and_then(|it| section(&text, &format!("services {it}")));
                found.get_or_insert_default().extend(services.into_iter().flatten().chain(own));
            }
        }
        Ok(found)
    }

    /// The command that prints the profile's credentials, unless they are fixed keys.
    fn command(&self) -> Option<Command> {
        let has = |setting| self.settings.contains_key(setting);
        let words = match self.settings.get("credential_process") {
            _ if ["role_arn", "sso_session", "sso_start_url", "login_session"]
                .into_iter()
                .any(has) =>
            {
                vec!["aws", "configure", "export-credentials", "--profile", &self.name]
            }
            Some(line) if !has("aws_access_key_id") => vec!["/bin/sh", "-c", line],
            _ => return None,
        };
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).stdin(Stdio::null()).kill_on_drop(true);
        Some(command)
    }

    async fn fetch(&self) -> io::Result<Keys> {
        let Some(mut command) = self.command() else {
            let mut settings = self.read_settings()?.unwrap_or_default();
            let mut required = |name| {
                settings.remove(name).ok_or_else(|| io::Error::other(format!("it has no {name}")))
            };
            return Ok(Keys {
                access_key_id: required("aws_access_key_id")?,
                secret_access_key: required("aws_secret_access_key")?,
                session_token: required("aws_session_token").ok(),
                expiration: Some(Utc::now() + RENEWAL_MARGIN + FILE_KEYS_LIFE),
            });
        };
        let program = command.as_std().get_program().display().to_string();
        let output = tokio::time::timeout(COMMAND_TIME_MAX, command.output()).await?;
        let output =
            output.map_err(|why| io::Error::other(format!("cannot run `{program}`: {why}")))?;
        if !output.status.success() {
            let said = String::from_utf8_lossy(&output.stderr);
            let said = said.trim().lines().last().unwrap_or_default();
            return Err(io::Error::other(format!(
                "its command failed ({}): {said}",
                output.status
            )));
        }
        // The parser's own message could quote a secret.
        serde_json::from_slice(&output.stdout)
            .map_err(|_| io::Error::other("its command did not print credentials as JSON"))
    }
}

/// The settings under `[name]`. One that is indented under `s3 =` gets a name such as
/// `s3.endpoint_url`.
fn section(text: &str, name: &str) -> Option<Variables> {
    let header =
        |line: &str| Some(line.trim().strip_prefix('[')?.split(']').next()?.trim().to_owned());
    let mut lines = text.lines().filter(|line| !line.trim_start().starts_with(['#', ';']));
    lines.find(|line| header(line).is_some_and(|it| it == name))?;
    let (mut settings, mut parent) = (Variables::new(), None);
    for line in lines.take_while(|line| header(line).is_none()) {
        let Some((key, value)) = line.split_once('=') else { continue };
        let (key, value) = (key.trim().to_ascii_lowercase(), value.trim().to_owned());
        match &parent {
            Some(parent) if line.starts_with([' ', '\t']) => {
                settings.insert(format!("{parent}.{key}"), value);
            }
            _ if value.is_empty() => parent = Some(key),
            _ => {
                parent = None;
                settings.insert(key, value);
            }
        }
    }
    Some(settings)
}

/// What a `credential_process` prints.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Keys {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
    expiration: Option<DateTime<Utc>>,
}

/// Keeps a profile's credentials fresh, since a join can outlast them.
struct ProfileCredentials {
    profile: Profile,
    cached: Mutex<Option<Keys>>,
}

#[async_trait::async_trait]
impl CredentialProvider for ProfileCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut cached = self.cached.lock().await;
        let is_fresh =
            |keys: &Keys| keys.expiration.is_none_or(|it| Utc::now() + RENEWAL_MARGIN < it);
        let keys = match cached.take().filter(is_fresh) {
            Some(keys) => keys,
            None => self.profile.fetch().await.map_err(|why| {
                let why =
                    format!("the profile `{}` gives no credentials: {why}", self.profile.name);
                if is_lack_of_descriptors(&why) { transient(&why) } else { refusal(why) }
            })?,
        };
        let keys = cached.insert(keys);
        Ok(Arc::new(AwsCredential {
            key_id: keys.access_key_id.clone(),
            secret_key: keys.secret_access_key.clone(),
            token: keys.session_token.clone(),
        }))
    }
}

impl fmt::Debug for ProfileCredentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the profile `{}`", self.profile.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: &str = r#"
[default]
region = eu-west-1
[profile minio]
# region = nowhere
services = local
credential_process = echo '{"AccessKeyId": "made", "SecretAccessKey": "s"}'
[services local]
s3 =
  endpoint_url = http://127.0.0.1:9000
[profile broken]
credential_process = echo 'the token has expired' >&2; false
"#;

    /// The variables after the profile has been applied, and the key id that it gives.
    async fn resolve(given: &[(&str, &str)]) -> std::result::Result<(Variables, String), String> {
        let home = tempfile::tempdir().unwrap();
        let aws = home.path().join(".aws");
        fs::create_dir(&aws).unwrap();
        fs::write(aws.join("config"), CONFIG).unwrap();
        let keys = "[default]\naws_access_key_id = fixed\naws_secret_access_key=s\n";
        fs::write(aws.join("credentials"), keys).unwrap();
        let home = [("HOME", home.path().to_str().unwrap())];
        let mut variables: Variables =
            given.iter().chain(&home).map(|&(name, value)| (name.into(), value.into())).collect();
        let profile = Profile::read(&variables).map_err(|it| it.to_string())?;
        let key_id = match profile.apply_to(&mut variables) {
            Some(it) => it.get_credential().await.map_err(|it| it.to_string())?.key_id.clone(),
            None => String::new(),
        };
        Ok((variables, key_id))
    }

    #[tokio::test]
    async fn a_profile_supplies_what_the_variables_leave_open() {
        let (variables, key_id) = resolve(&[]).await.unwrap();
        assert_eq!((variables["AWS_REGION"].as_str(), key_id.as_str()), ("eu-west-1", "fixed"));

        let own = [("AWS_DEFAULT_REGION", "x"), ("AWS_ACCESS_KEY_ID", "own")];
        let (variables, key_id) = resolve(&own).await.unwrap();
        assert_eq!((variables.get("AWS_REGION"), key_id.as_str()), (None, ""));

        let (variables, key_id) = resolve(&[("AWS_PROFILE", "minio")]).await.unwrap();
        assert_eq!(variables["AWS_ENDPOINT_URL"], "http://127.0.0.1:9000");
        assert_eq!((variables.get("AWS_REGION"), key_id.as_str()), (None, "made"));
    }

    #[tokio::test]
    async fn a_profile_that_is_missing_or_fails_is_named() {
        for (name, reason) in [("typo", "no profile `typo`"), ("broken", "the token has expired")] {
            let error = resolve(&[("AWS_PROFILE", name)]).await.unwrap_err();
            assert!(error.contains(reason), "{error}");
        }
    }
}
