//! How large a message may be. A sender checks this first, since a receiver can only hang up, and
//! would be sent the same message again.

use serde::Serialize;

/// The most that one order, event or command of the log may take. Frames and log entries may be a
/// little larger, which leaves room for what surrounds it.
pub const MESSAGE_BYTES_MAX: usize = 250 << 20;
/// The text of a manifest whose table fits a command. A short entry takes up to four times as much in JSON.
pub const MANIFEST_BYTES_MAX: usize = 8 * MESSAGE_BYTES_MAX;
/// Messages share a frame up to this size.
const SHARED_FRAME_BYTES_MAX: usize = 16 << 20;

pub fn encoded_bytes(message: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(message).unwrap_or(usize::MAX)
}

/// Cuts a sequence of messages into frames.
pub fn frames<T: Serialize>(mut messages: &[T]) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let count = leading_within(messages.iter().map(encoded_bytes), SHARED_FRAME_BYTES_MAX);
        messages.split_off(..count).filter(|frame| !frame.is_empty())
    })
}

/// How many of the leading `sizes` add up to at most `bytes_max`. The first always counts.
pub fn leading_within(sizes: impl Iterator<Item = usize>, bytes_max: usize) -> usize {
    let mut total: usize = 0;
    let fits = |&(at, bytes): &(usize, usize)| {
        total = total.saturating_add(bytes);
        at == 0 || total <= bytes_max
    };
    sizes.enumerate().take_while(fits).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_messages_do_not_share_a_frame() {
        let messages = [1, 1, 20, 10, 1, 10].map(|mebibytes| "x".repeat(mebibytes << 20));
        assert_eq!(Vec::from_iter(frames(&messages).map(<[_]>::len)), [2, 1, 2, 1]);
    }
}
