//! Catches a message whose shape changes while the protocol version stays the same. Peers would
//! misread it, with no error that names a version.
//!
//! The messages between coordinators are private to `lazyjoin-quorum`, which has the same test.

use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_protocol::session::{Event, Hello, HelloReply, Order, RetainedWork};
use lazyjoin_shapes::digest;
use lazyjoin_wire::PROTOCOL_VERSION;

#[test]
fn messages_change_only_with_the_protocol_version() {
    let digests = [
        ("Request", digest::<Request>(), 1324881231),
        ("Response", digest::<Response>(), 2168957378),
        ("Hello", digest::<Hello>(), 3199110781),
        ("HelloReply", digest::<HelloReply>(), 2456118781),
        ("RetainedWork", digest::<RetainedWork>(), 270168934),
        ("Order", digest::<Order>(), 4222512917),
        ("Event", digest::<Event>(), 2193020109),
        ("DataRequest", digest::<DataRequest>(), 2643872557),
        ("Piece", digest::<Piece>(), 1207827728),
        // A coordinator refuses a command or a snapshot with a name that it does not know.
        ("Batch", digest::<lazyjoin_catalog::Batch>(), 872650195),
        ("Catalog", digest::<lazyjoin_catalog::Catalog>(), 322306655),
    ];
    let changed = digests.iter().filter(|(_, now, pinned)| now != pinned);
    let changed = Vec::from_iter(changed.map(|(name, now, _)| format!("{name} is now {now}")));
    assert!(
        PROTOCOL_VERSION == 17 && changed.is_empty(),
        "raise the version unless no release has spoken it, and then pin these anew: {changed:?}"
    );
}
