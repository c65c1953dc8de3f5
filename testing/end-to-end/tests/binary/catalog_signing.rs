//! Whose credentials sign the requests to a catalog. The machine's role comes from a server on loopback.

#[test]
fn a_catalog_is_asked_with_the_credentials_and_in_the_region_that_the_user_chose() {
    crate::writing::case_among(include_str!("catalog_signing.py"), "signers");
}

#[test]
fn a_join_outlives_an_expired_token_and_a_throttled_request() {
    crate::writing::case_among(include_str!("catalog_signing.py"), "passing_answers");
}

#[test]
fn a_commit_that_a_gateway_has_given_up_on_is_not_reported_failed() {
    crate::writing::case_among(include_str!("catalog_signing.py"), "impatient_gateway");
}
