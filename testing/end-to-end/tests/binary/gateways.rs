//! A 404 from a gateway that has no route to the store is not taken for an absent object.

#[track_caller]
fn case(name: &str) {
    let cases = concat!(include_str!("atomic_renames.py"), include_str!("gateways.py"));
    crate::writing::case_among(cases, name);
}

#[test]
fn jobs_in_s3_commit_once_although_each_request_first_gets_a_gateways_404() {
    case("first_tries_in_s3");
}

#[test]
fn jobs_in_google_commit_once_although_each_request_first_gets_a_gateways_404() {
    case("first_tries_in_google");
}

#[test]
fn jobs_in_azure_commit_once_although_each_request_first_gets_a_gateways_404() {
    case("first_tries_in_azure");
}

#[test]
fn a_gateways_404_does_not_hide_a_writer_that_can_erase_a_commit() {
    case("hidden_rival");
}

#[test]
fn a_gateways_404_does_not_hide_a_job_id_of_the_first_release() {
    case("hidden_job_id");
}
