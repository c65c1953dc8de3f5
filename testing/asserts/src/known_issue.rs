//! Tests that are expected to fail, because they show a known issue, a broken assumption of the
//! guarantees, or a fault of another program. The journal has a file for each number.

use std::panic::{self, AssertUnwindSafe};

/// Runs a test of the open bug `number`, which is expected to panic with `reason` in its message.
///
/// Any other panic fails the test, and so does a run with none.
pub fn known_issue(number: &str, reason: &str, test: impl FnOnce()) {
    let Err(panic) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("known issue {number} did not show: it is fixed, or its test has gone blind");
    };
    let message = panic.downcast_ref::<String>().map(String::as_str);
    let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    if !message.contains(reason) {
        panic::resume_unwind(panic);
    }
    println!("known issue {number} failed as expected");
}

#[cfg(test)]
mod tests {
    use super::known_issue;

    #[test]
    fn the_expected_failure_is_accepted() {
        known_issue("F1", "stuck", || panic!("the join is {}", String::from("stuck")));
    }

    #[test]
    #[should_panic(expected = "did not show")]
    fn a_pass_is_not() {
        known_issue("F1", "stuck", || ());
    }

    #[test]
    #[should_panic(expected = "wrong rows")]
    fn a_failure_for_another_reason_is_not() {
        known_issue("F1", "stuck", || panic!("wrong rows"));
    }
}
