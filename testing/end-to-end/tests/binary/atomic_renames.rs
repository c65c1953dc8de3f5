//! Where an object store has an atomic rename, a delayed commit lands in no table that was made again.

#[track_caller]
fn case(name: &str) {
    crate::writing::case_among(include_str!("atomic_renames.py"), name);
}

#[test]
fn no_commit_lands_in_a_table_that_was_made_again_in_google() {
    case("made_again_in_google");
}

#[test]
fn no_commit_lands_in_a_table_that_was_made_again_in_azure() {
    case("made_again_in_azure");
}

#[test]
fn no_commit_lands_in_a_table_that_was_made_again_in_a_directory_bucket() {
    case("made_again_in_a_directory_bucket");
}

#[test]
fn a_store_whose_rename_is_unfit_commits_by_a_conditional_write() {
    case("unfit_renames");
}

#[test]
fn a_throttled_rename_is_not_taken_for_an_unfit_one() {
    case("made_again_after_throttling");
}

#[test]
fn a_bucket_that_demands_conditional_writes_takes_a_commit_by_rename() {
    case("policy_of_conditions");
}

#[test]
fn a_store_whose_rename_gets_no_answer_commits_by_a_conditional_write() {
    case("unanswered_renames");
}
