//! Keeps `delta_kernel` from a log that would overflow its stack or fill the memory. It has no limits
//! of its own, so [`VerifiedStore`](super::verified::VerifiedStore) looks at what it is about to get.

use std::sync::Arc;
use std::task::Poll;

use delta_kernel::KernelResult;
use delta_kernel_default_engine::executor::TaskExecutor;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use serde_json::Value;

use crate::schema_size::SchemaSize;

/// A column of 100 levels takes three times as many in JSON.
const JSON_DEPTH_MAX: usize = 320;
/// Short properties take so many times their size in the kernel's hash tables.
const PROPERTY_EXPANSION: usize = 64;

/// Follows a stream of JSON values. The kernel does not care where their lines end.
#[derive(Default)]
pub(super) struct JsonGauge {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// What the present value would take as a tree.
    value_bytes: usize,
}

impl JsonGauge {
    pub fn add(&mut self, piece: &[u8], bytes_max: usize) -> Result<(), &'static str> {
        for &byte in piece {
            self.value_bytes += lazyjoin_rows::json_memory_bytes(&[byte]);
            if self.value_bytes > bytes_max {
                return Err("an action needs more memory than --memory allows");
            }
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'\\' if self.is_in_string => self.is_escaped = true,
                b'"' => self.is_in_string ^= true,
                _ if self.is_in_string => {}
                b'{' | b'[' if self.depth == JSON_DEPTH_MAX => {
                    return Err("an action is nested too deeply");
                }
                b'{' | b'[' => self.depth += 1,
                b'}' | b']' if self.depth > 1 => self.depth -= 1,
                b'}' | b']' => (self.depth, self.value_bytes) = (0, 0),
                _ => {}
            }
        }
        Ok(())
    }
}

/// The limit on a table's definition as a tree. That is parsed here first, beside the text.
pub(super) fn definition_bytes_max() -> usize {
    lazyjoin_rows::metadata_bytes_max() / 2
}

/// Sizes up a `schemaString`, beside `other_bytes` of the table's properties and features. A schema
/// that is not JSON is left for the kernel to refuse.
pub(super) fn check_schema(text: &str, other_bytes: usize) -> Result<(), &'static str> {
    JsonGauge::default().add(text.as_bytes(), definition_bytes_max())?;
    let schema = serde_json::from_str(text).unwrap_or_default();
    SchemaSize::beside(PROPERTY_EXPANSION * other_bytes).add(&schema)
}

/// The same for a `.crc` file. It may repeat the table's metadata, and the kernel parses it without its engine.
pub(super) fn check_summary(text: &[u8]) -> Result<(), &'static str> {
    fn check(json: &Value) -> Result<(), &'static str> {
        json.as_array().into_iter().flatten().try_for_each(check)?;
        json.as_object().into_iter().flatten().try_for_each(|(key, value)| match &key[..] {
            "schemaString" => {
                let properties = json["configuration"].to_string().len();
                check_schema(value.as_str().unwrap_or_default(), properties)
            }
            // Serde would take a list for a struct, which no writer makes.
            "metadata" | "metaData" if value.is_array() => Err("it is malformed"),
            _ => check(value),
        })
    }
    JsonGauge::default().add(text, definition_bytes_max())?;
    match serde_json::from_slice(text) {
        Ok(Value::Array(_)) => Err("it is malformed"),
        json => json.map_or(Ok(()), |json| check(&json)),
    }
}

/// The kernel decodes on threads of its own, where a panic over a damaged checkpoint would end the
/// process. This hands the panic to the caller, who expects it.
pub(super) struct Guarded<E>(E);

impl<E: TaskExecutor> Guarded<E> {
    pub fn new(executor: E) -> Arc<Guarded<E>> {
        Arc::new(Guarded(executor))
    }
}

impl<E: TaskExecutor> TaskExecutor for Guarded<E> {
    type Guard<'a>
        = E::Guard<'a>
    where
        E: 'a;

    fn block_on<T: Future<Output: Send + 'static> + Send + 'static>(&self, task: T) -> T::Output {
        let mut task = task.boxed();
        let guarded = poll_fn(move |context| {
            let polled = lazyjoin_rows::guarded(|| task.poll_unpin(context));
            polled.map_or(Poll::Ready(None), |it| it.map(Some))
        });
        self.0.block_on(guarded).expect("the kernel panicked")
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, task: F) {
        self.0.spawn(task);
    }

    fn spawn_blocking<T, R>(&self, task: T) -> BoxFuture<'_, KernelResult<R>>
    where
        T: FnOnce() -> R + Send + 'static,
        R: Send + 'static,
    {
        self.0.spawn_blocking(task)
    }

    fn enter(&self) -> E::Guard<'_> {
        self.0.enter()
    }
}
