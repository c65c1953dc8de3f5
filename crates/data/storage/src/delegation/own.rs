//! Finds out quickly whether the process has credentials of its own for S3. With none in its environment, the library
//! asks for the machine's role, and outside Amazon's cloud that can take 40 s to fail.

use std::sync::Mutex;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::aws::AwsCredentialProvider;
use tokio::time::{Instant, timeout_at};

use super::lock;

const WAIT_MAX: Duration = Duration::from_secs(2);
/// A search that has failed is made again after this long.
const LACK_BELIEVED_FOR: Duration = Duration::from_secs(60);

pub(super) struct OwnCredentials {
    provider: AwsCredentialProvider,
    /// When the last search began, and whether it found some. It goes on when nobody waits for it any more.
    search: Mutex<Option<(Instant, Shared<BoxFuture<'static, bool>>)>>,
}

impl OwnCredentials {
    pub fn new(provider: AwsCredentialProvider) -> OwnCredentials {
        OwnCredentials { provider, search: Mutex::default() }
    }

    pub async fn exist(&self) -> bool {
        let (began_at, found) = {
            let mut search = lock(&self.search);
            search
                .take_if(|(at, it)| it.peek() == Some(&false) && at.elapsed() > LACK_BELIEVED_FOR);
            let begin = || {
                let provider = self.provider.clone();
                let found = tokio::spawn(async move { provider.get_credential().await.is_ok() });
                (Instant::now(), found.map(Result::unwrap_or_default).boxed().shared())
            };
            search.get_or_insert_with(begin).clone()
        };
        timeout_at(began_at + WAIT_MAX, found).await.unwrap_or(false)
    }
}
