//! Keeps one table's credentials fresh. They are renewed halfway to their expiry, so a catalog may be down for the
//! other half, and a catalog that hands out the same ones again is asked more and more often.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use tokio::time::Instant;

use super::latest::Latest;
use super::lock;
use crate::Result;
use crate::fault::{as_store_error, transient};
use crate::iceberg::{Grant, load_grants};
use crate::stores::Server;

/// For credentials that state no expiry. Amazon's last 15 minutes at the least.
const ASSUMED_LIFE: Duration = Duration::from_secs(10 * 60);
/// Amazon's last no longer.
const LIFE_MAX: Duration = Duration::from_secs(12 * 3600);
/// It keeps a clock that is ahead from asking the catalog before every request.
const LIFE_MIN: Duration = Duration::from_secs(1);

type Grants = Arc<[Arc<Grant>]>;

pub(super) struct Renewal {
    pub table: String,
    held: Mutex<Option<(Grants, Term)>>,
    asking: Latest<Grants>,
}

/// Signs the requests of one client. An upload in parts keeps its client, and may outlast many credentials.
pub(super) struct Provider {
    pub renewal: Arc<Renewal>,
    pub scope: String,
    pub server: Server,
}

struct Term {
    due_at: Instant,
    ends_at: Instant,
}

impl Renewal {
    pub fn new(table: &str) -> Renewal {
        Renewal { table: table.into(), held: Mutex::default(), asking: Latest::default() }
    }

    /// With `since`, they were asked for no earlier than that.
    pub async fn grants(&self, since: Option<Instant>) -> Result<Grants> {
        let now = Instant::now();
        let valid = {
            let mut held = lock(&self.held);
            let valid = held.as_mut().filter(|(_, term)| since.is_none() && now < term.ends_at);
            valid.map(|(grants, term)| (grants.clone(), term.take_turn(now)))
        };
        let ask = async {
            let grants =
                Grants::from_iter(load_grants(&self.table).await?.into_iter().map(Arc::new));
            let expiry = grants.iter().filter_map(|it| it.expires_at).min();
            let life = expiry.map(|it| it.duration_since(SystemTime::now()).unwrap_or_default());
            *lock(&self.held) = Some((grants.clone(), Term::new(Instant::now(), life)));
            Ok(grants)
        };
        match valid {
            Some((grants, false)) => Ok(grants),
            Some((grants, true)) => Ok(self.asking.since(now, ask).await.unwrap_or(grants)),
            None => self.asking.since(since.unwrap_or(now), ask).await,
        }
    }
}

impl Term {
    fn new(now: Instant, life: Option<Duration>) -> Term {
        let life = life.unwrap_or(ASSUMED_LIFE).clamp(LIFE_MIN, LIFE_MAX);
        Term { due_at: now + life / 2, ends_at: now + life }
    }

    /// Whether the caller is to renew them. Others go on with the old ones meanwhile.
    fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.due_at = now + (self.ends_at - now).max(LIFE_MIN) / 2;
        }
        is_due
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Provider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let grants = self.renewal.grants(None).await.map_err(as_store_error)?;
        let own = grants.iter().find(|it| it.scope == self.scope && it.server == self.server);
        let moved = || transient("the catalog now hands out credentials for another place");
        own.map(|it| it.keys.clone()).ok_or_else(moved)
    }
}

impl fmt::Debug for Provider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the credentials of `{}`", self.renewal.table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewal_that_keeps_failing_is_tried_at_halving_gaps_until_the_expiry() {
        let start = Instant::now();
        let mut term = Term::new(start, Some(Duration::from_secs(64)));
        let tries = (0..64).filter(|&it| term.take_turn(start + Duration::from_secs(it)));
        assert_eq!(Vec::from_iter(tries), [32, 48, 56, 60, 62, 63]);
    }
}
