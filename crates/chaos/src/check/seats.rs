//! A coordinator that has been replaced is never heard of again, and its successor keeps the seat.

use super::report::describe;
use super::{Promise, Record, Violation, answers};
use crate::history::{Call, Request};

pub fn check(record: &Record) -> Vec<Violation> {
    let done = record.calls.iter().filter(|call| call.succeeded());
    done.filter_map(|call| undone(record, call)).collect()
}

fn undone(record: &Record, replacement: &Call) -> Option<Violation> {
    let Request::Reseat { old, new, .. } = &replacement.request else { return None };
    let replaces_new =
        |call: &&&Call| matches!(&call.request, Request::Reseat { old, .. } if old == new);
    let until_ms = record.calls.iter().filter(replaces_new).map(|call| call.span.start_ms).min();
    let mut later = record.calls.iter().filter(|call| call.span.start_ms > replacement.span.end_ms);
    let status = later.find(|status| {
        let Some(seated) = answers::coordinators(status) else { return false };
        let is_still_due = until_ms.is_none_or(|until_ms| status.span.end_ms < until_ms);
        seated.contains(old.as_str()) || (is_still_due && !seated.contains(new.as_str()))
    })?;
    Some(Promise::Reseats.broken_by(status, &format!("contradicts {}", describe(replacement))))
}
