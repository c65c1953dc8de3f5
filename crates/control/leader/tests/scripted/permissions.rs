//! What workers are told that they may serve.

use lazyjoin_model::Work;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Question};

use crate::objects::STATS;
use crate::script::{Script, schema, submit};

#[test]
fn no_order_has_more_than_a_mebibyte_of_names() {
    let mut script = Script::with_two_workers();
    let file = |it| DescribedFile {
        path: format!("t/{it:04000}"),
        stats: STATS,
        schema_index: 0,
        state: None,
    };
    let (schemas, files) = (vec![schema()], (0..1000).map(file).collect());
    let described = Answer::Described(Described { schemas, files, ..Default::default() });
    script.feed([submit("t", Work::attach("t"))]);
    script.answer_all(|it| matches!(it, Question::Describe { .. }), described);
    script.witness_and_confirm();
    script.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
    script.reply_to(Request::Table("t".into())).unwrap();
    assert_eq!(script.allowed.iter().sum::<usize>(), 2 * 1000);
    assert!(script.allowed.iter().all(|files| files * 4002 <= 1 << 20), "{:?}", script.allowed);
}
