//! Every case, under the number of the bug that it shows. The journal has a file for each bug.

cases! {
    // L1
    a_coordinator_that_was_away_since_init_does_not_roll_the_cluster_back,
    an_emptied_worker_does_not_vouch_for_an_old_log,
    // L2
    a_slow_start_does_not_count_as_listening_to_the_workers,
    // L3
    restoring_a_cluster_never_deletes_a_committed_delta_table,
    // L4
    a_coordinator_of_three_never_leads_alone,
    replacing_a_coordinator_never_takes_one_from_another_cluster,
    one_coordinator_with_a_foreign_disk_never_replaces_the_cluster,
    one_coordinator_with_a_foreign_disk_does_not_stop_the_other_two,
    // L5
    retire_never_lets_the_last_copy_of_an_attached_file_go,
    retire_refuses_to_give_up_the_last_copy_of_an_attached_file,
    a_forced_retirement_still_copies_what_it_can,
    a_forced_retirement_copies_what_it_can_and_ends,
    a_manifest_stays_beside_its_data_when_workers_retire,
    // L6
    a_repaired_copy_counts_only_once_it_is_synced,
    a_cluster_that_has_grown_keeps_its_copies_on_two_machines,
    // L7
    copies_that_a_worker_cannot_open_are_made_again,
    copies_that_a_worker_cannot_list_are_made_again,
    the_copies_of_a_worker_that_cannot_list_its_store_are_made_again,
    a_lost_copy_is_made_again_while_another_table_cannot_be_repaired,
    // L8
    an_answer_that_is_no_log_entry_never_deletes_a_committed_result,
    a_job_is_not_committed_into_a_version_that_was_cleaned_away,
    a_job_past_its_intent_ends_though_older_versions_were_cleaned_away,
    a_job_whose_write_landed_ends_though_that_version_was_cleaned_away,
    // L9
    replacing_a_delta_table_by_a_join_of_itself_loses_no_append,
    a_result_is_never_hidden_inside_another_delta_table,
    // L10
    a_join_that_was_refused_never_commits_later,
    a_join_that_exits_with_1_has_not_replaced_its_folder,
    // W2
    an_empty_parquet_object_fails_the_join_as_an_empty_file_does,
    a_listing_that_breaks_off_never_gives_fewer_rows,
    // W3
    a_load_takes_a_linked_file_as_attach_does,
    a_linked_folder_gives_attach_and_load_the_same_rows,
    a_link_on_one_worker_does_not_double_a_table,
    a_load_never_merges_folders_whose_names_are_not_utf8,
    // W4
    a_delta_table_that_is_joined_to_itself_is_one_version,
    the_folders_of_a_delta_table_add_no_column,
    the_files_of_a_delta_result_have_the_types_that_its_log_names,
    // W5
    a_key_is_the_column_that_was_named,
    // W6
    equal_int96_keys_match_whoever_wrote_them,
    an_int96_key_keeps_the_precision_of_both_sides,
    // W7
    a_stream_keeps_int96_timestamps_of_any_year,
    a_stream_keeps_the_months_of_an_interval,
    // W8
    an_enum_that_gained_a_category_loses_no_value,
    an_enum_key_keeps_the_values_of_both_sides,
    periods_of_different_frequencies_are_never_confused,
    // W9
    a_string_of_digits_is_not_a_time_of_day,
    trim_removes_the_spaces_that_duckdb_removes,
    // C1
    a_short_filter_is_refused_in_time,
    // C2
    two_small_files_do_not_kill_every_leader_in_turn,
    an_attach_too_large_for_the_log_kills_no_coordinator,
    long_suffixes_do_not_kill_the_leader,
    a_join_with_an_enormous_result_schema_kills_no_coordinator,
    // C5
    workers_whose_input_hangs_do_not_silence_the_coordinators,
    // C7
    a_small_file_does_not_take_a_worker_past_its_memory,
    a_large_footer_does_not_take_a_worker_past_its_memory,
    a_file_of_many_row_groups_is_joined_within_memory,
    a_table_of_ten_thousand_columns_is_joined_within_memory,
    rows_with_long_lists_are_joined_within_memory,
    large_pages_at_a_high_zstd_level_are_joined_within_memory,
    a_worker_keeps_its_memory_bound_with_long_rows,
    a_worker_keeps_its_memory_bound_with_a_large_dictionary_and_short_scratch,
    // C8
    a_long_delta_log_is_read_within_the_memory,
    a_long_listing_is_read_within_the_memory,
    a_stream_stays_small_when_the_long_values_come_late,
    // F1
    a_healthy_join_whose_bytes_keep_arriving_is_not_failed_as_stuck,
    a_slow_upload_to_s3_is_progress,
    a_result_goes_up_a_steady_uplink_of_six_megabits,
    a_load_waits_its_patience_at_every_step,
    // F2
    a_join_completes_with_two_coordinators_of_which_one_cannot_be_called,
    // F3
    an_attach_that_has_ended_holds_no_worker_up,
    throttling_is_ridden_out_whatever_the_table_is_called,
    // N6
    a_lone_coordinator_that_slept_listens_to_the_workers_before_it_answers,
    a_lone_coordinator_that_slept_while_a_standby_had_its_address_does_not_answer_from_the_old_state,
    a_lone_coordinator_on_loopback_that_slept_behind_a_relay_it_was_not_told_of_does_not_answer_from_the_old_state,
    a_lone_coordinator_that_ran_on_while_a_standby_had_its_address_commits_nothing_with_the_standbys_workers,
    a_lone_coordinator_that_ran_on_while_a_standby_had_its_address_does_not_answer_from_the_old_state,
    a_lone_coordinator_on_loopback_that_slept_while_its_cluster_moved_does_not_answer_from_the_old_state,
    // K11
    a_lone_coordinator_without_its_workers_gives_its_status_and_lets_an_operator_go_on,
    // K3
    a_witness_that_lost_its_promise_does_not_revive_a_replaced_coordinator,
    // K2
    a_worker_whose_clock_has_leapt_vouches_like_one_that_has_restarted,
    coordinators_whose_clocks_have_leapt_need_the_workers_as_after_a_restart,
    // B145
    a_lone_coordinator_without_its_workers_says_why_they_cannot_retire,
    // B156
    a_witness_that_lost_its_promise_answers_no_roll_call_before_it_is_doubted,
    // B103
    foreign_disks_on_two_machines_of_three_do_not_replace_the_cluster_that_ran_on,
    // N7
    of_several_drops_of_one_table_only_one_succeeds,
    // L3
    a_cluster_that_wakes_keeps_the_iceberg_table_that_its_restored_copy_committed_in_namespaces,
    // B240
    a_folder_with_no_sound_file_goes_with_its_table_though_its_worker_was_away,
    // B607
    an_append_during_a_second_recovery_keeps_the_rows_of_its_table,
    // B608
    a_table_that_is_dropped_between_two_recoveries_stays_away,
    // B611
    a_repeat_after_a_recovery_reports_what_its_job_did,
    // B612
    a_recovery_finds_an_attached_file_that_has_moved,
    a_recovery_finds_the_copies_of_an_attached_file_that_were_made_after_its_attach,
    // B613
    a_delete_that_is_called_committed_after_two_recoveries_has_taken_effect,
    // B614
    of_two_opposite_choices_at_once_only_one_succeeds,
    // B615
    a_recovery_does_not_wait_for_a_worker_that_has_retired,
    // B616
    a_delete_of_no_row_does_not_fail_a_rival_update,
    // B625
    a_managed_copy_is_the_source_when_the_owners_file_cannot_be_read,
    // B626
    the_deletion_of_a_file_is_noticed_beside_a_stray_one,
    // B627
    a_name_that_vanishes_during_a_listing_costs_no_other_file_its_copy,
    // B628
    a_folder_that_changes_the_type_of_its_column_is_attached_beside_kept_files,
    // B629
    a_worker_that_missed_the_attach_of_a_glob_finds_its_copies,
    // B630
    a_file_that_comes_back_is_found_while_its_managed_copy_is_down,
    // B631
    a_repeat_of_an_attach_succeeds_while_an_owner_is_down,
    // B632
    attaches_that_overlap_find_the_copies_of_kept_files,
    // B633
    an_old_file_may_expire_on_the_machine_that_took_over_its_folder,
    // B634
    a_new_worker_is_not_taken_for_an_owner_that_retired_during_an_attach,
    // B635
    a_file_that_a_join_found_changed_is_read_again_after_a_restart,
    // B646
    values_in_brackets_are_each_cast_to_their_column,
    // B647
    an_append_does_not_give_old_rows_the_default_of_its_source,
    // B648
    a_group_of_a_rollup_is_known_by_its_meaning_and_not_its_spelling,
    // B649
    the_median_of_two_equal_decimals_is_that_decimal,
    // B650
    the_last_nanosecond_of_a_year_is_in_that_year,
    // B651
    a_series_up_to_infinity_is_refused,
    a_geometry_as_text_is_not_its_bytes,
    // B652
    an_order_that_comes_through_a_join_is_kept,
    a_distinct_keeps_the_order_of_its_subquery,
    the_last_of_rows_that_tie_in_a_subquery_is_not_their_first,
    the_first_of_a_total_is_that_of_all_rows,
    the_case_of_a_dates_part_tells_it_from_a_group,
    a_not_in_is_computed_from_the_group_that_it_negates,
    // B653
    an_append_of_other_ordered_categories_leaves_a_table_that_can_be_read,
    // B654
    a_change_of_one_row_keeps_the_zones_and_categories_of_its_columns,
    // B655
    folders_with_leading_zeros_still_join_with_integers_after_a_delete,
    // B656
    a_time_with_microseconds_can_be_set_in_a_column_of_milliseconds,
    // B657
    a_condition_on_another_table_guards_a_field_of_json,
    // B658
    ignore_nulls_may_follow_the_call_of_a_function,
    // B659
    an_insert_reports_its_changed_rows,
    // B660
    the_memory_that_a_long_aggregate_asks_for_is_enough,
    // B665
    a_merge_that_also_reads_its_table_by_an_attached_name_sees_a_rivals_commit,
    // B666
    an_append_keeps_what_an_owner_has_added_to_the_empty_table_of_a_failed_job,
    // B667
    a_delete_honours_a_change_feed_under_its_old_property,
    // B668
    a_job_into_an_iceberg_table_with_days_and_hours_commits,
    // B669
    one_throttling_answer_of_glue_fails_no_job,
    // B670
    a_compaction_of_another_partition_does_not_fail_a_merge,
    // B671
    the_empty_table_of_a_failed_job_does_not_keep_nanoseconds_out,
    a_table_is_missing_if_its_catalog_says_so_with_no_type,
    // B708
    files_move_to_new_workers_while_a_dead_one_is_not_retired,
    // U3
    a_drop_is_not_forgotten_by_disks_that_are_too_new_to_know_of_it,
    // U5
    a_managed_copy_counts_only_once_it_has_been_read_back,
    // B610
    a_job_that_was_run_again_after_an_upgrade_stays_committed_through_a_restore,
    // B686
    the_endpoint_refuses_what_was_signed_a_month_ago,
    // B687
    the_endpoint_follows_the_replacement_of_every_coordinator,
    // B688
    the_endpoint_turns_to_another_holder_if_its_own_slow_disk_is_cold,
    the_only_holder_of_a_cold_file_gets_further_with_each_try_of_a_reader,
    the_endpoint_leaves_a_holder_that_only_trickles,
    // U17
    a_worker_serves_s3_with_a_certificate_that_can_sign_no_other,
    // B689
    a_table_is_served_as_it_was_while_its_replacement_lacks_witnesses,
    // B690
    the_endpoint_honours_the_conditions_and_ranges_of_s3,
    // B697
    the_leased_versions_of_a_table_still_share_its_files_after_a_retirement,
    // B699
    the_last_copies_on_a_very_slow_disk_are_sent_before_it_reads_back_the_rest,
    // B700
    a_slow_disk_gets_the_copies_that_another_keeps_spoiling,
    // B701
    a_refresh_commits_though_two_disks_each_hang_on_one_file,
    // B702
    an_insert_commits_though_both_holders_of_a_file_are_full,
    // B703
    short_scratch_costs_a_join_of_dense_files_only_passes,
    short_scratch_costs_a_hot_key_in_one_row_group_only_passes,
    // B704
    many_dictionaries_of_short_codes_are_read_within_memory,
    a_file_of_many_small_dictionaries_is_not_refused,
    // B707
    a_long_struct_counts_once_in_its_row_if_it_is_the_key,
    // B709
    an_export_ends_beside_inserts,
    // B710
    a_burst_of_appends_to_one_table_does_not_fail_a_load_of_another,
    // B712
    an_incremental_night_moves_fewer_bytes_than_a_replacement,
    // B713
    a_result_whose_files_expire_stays_near_the_size_of_a_fresh_one,
    // B714
    a_dictionary_in_scratch_is_not_read_value_by_value,
    // B715
    a_partitioned_result_is_not_written_again_by_a_disk_that_has_turned_slow,
    // B716
    a_refresh_that_trusts_recent_reads_does_not_wait_for_a_slow_disk,
    // B718
    a_filter_that_drops_the_first_rows_of_each_file_gets_no_worse_plan,
    // B719
    a_result_gives_back_rows_with_int96,
    a_result_gives_back_rows_whose_key_is_narrower_than_their_partners,
    the_result_of_a_full_join_in_sql_gives_back_rows,
    // B720
    one_night_compacts_only_a_part_of_a_table_with_no_partitions,
    // B721
    files_that_were_compacted_are_read_only_once,
    // B533
    a_refresh_that_cannot_be_planned_fails_though_its_leaders_keep_changing,
    // B731
    an_append_gets_another_leader_if_its_own_is_cut_off_from_the_tables_holders,
    // B732
    a_load_of_two_files_does_not_wait_for_one_slow_disk,
    // B733
    a_repeat_that_finds_its_commit_in_the_table_reports_its_changed_rows,
    // B734
    a_join_that_advances_gets_another_leader_after_each_of_four_cuts,
    // B744
    the_export_of_an_appended_table_has_its_exact_values_in_pandas,
    // B750
    an_ephemeral_worker_does_not_pass_for_the_lost_one_whose_address_it_has,
    // B751
    a_backup_from_before_the_first_worker_does_not_hide_blank_disks,
    // B841
    a_late_worker_stops_a_restored_cluster_that_has_restarted_since,
    a_late_worker_stops_a_restored_cluster_that_has_been_recovered_without_it,
    blank_disks_on_an_early_backup_are_asked_about_though_its_coordinators_are_lost,
    an_early_backup_stays_disproved_when_its_coordinators_are_lost,
    // B890
    a_cancel_of_no_job_is_refused_for_good_whichever_reply_is_lost,
    // B973
    holders_from_a_backup_keep_the_files_that_an_edit_has_renamed,
    a_recovery_finds_the_files_that_an_edit_has_renamed_on_holders_from_a_backup,
    // B1010
    an_append_of_8c22211a_is_repeated_after_a_recovery,
    // B1011
    holders_from_a_backup_serve_the_files_of_a_leased_version_to_its_successor,
    // B1012
    a_holder_from_a_backup_keeps_the_files_that_stayed_when_another_left,
    // B1013
    a_worker_that_an_earlier_release_refuses_leaves_its_folder_to_that_release,
    // B1014
    a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_drop_of_its_input,
    // B1015
    blank_disks_are_asked_about_if_the_late_worker_arrives_during_a_recovery,
    // B752
    a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_change_of_input,
    // B753
    a_leased_version_of_a_dropped_table_is_not_served_after_a_restore,
    // B754
    a_lease_on_a_file_that_has_expired_does_not_hold_up_a_retirement,
    // B755
    an_insert_leaves_a_table_its_rule_for_copies,
    // B994
    a_file_of_a_delta_table_that_is_overwritten_during_a_job_is_not_read_in_two_versions,
    // B995
    the_repeat_of_the_job_that_made_a_table_does_not_call_an_insert_a_replacement,
    // B756
    the_last_holders_of_a_table_drain_until_an_append_to_it_has_committed,
    // B950
    appends_across_machines_bring_their_table_back_into_two_racks,
    an_append_across_machines_does_without_a_rack_that_takes_no_copy,
    // B951
    an_update_commits_beside_inserts_of_no_row,
    // B952
    an_insert_commits_beside_a_full_holder_and_one_that_no_peer_reaches,
    // B953
    an_append_commits_beside_inserts_of_new_categories,
    // B955
    a_restarted_worker_reads_a_file_once_however_many_versions_name_it,
    // B968
    polars_reads_json_and_untyped_columns_of_a_result_as_those_of_its_input,
    // B983
    the_types_that_one_export_states_change_no_value_of_another,
    a_type_that_one_export_states_changes_no_value_of_another_folder,
    // B972
    partition_columns_keep_their_types_through_an_export,
    // B757
    credentials_for_s3_can_be_revoked_by_name_after_a_recovery,
    // B780
    a_time_with_a_zone_keeps_its_offset_as_text,
    // B781
    the_least_timestamp_is_finite,
    // B834
    a_change_of_mode_does_not_let_rot_pass_for_a_rewrite,
    rot_passes_for_no_new_file_when_its_file_is_moved_after_a_recovery,
    // B974
    a_new_worker_on_a_shared_input_is_no_second_copy_whatever_was_touched,
    // U2
    the_files_that_left_a_table_go_after_seven_days_and_no_sooner,
    an_attach_that_lacks_room_names_the_drop_that_makes_some,
    the_files_that_left_a_table_wait_for_its_reader_and_outlast_a_recovery_meanwhile,
    // B1020
    an_append_that_loses_a_holder_of_its_links_outlasts_leaders_while_it_copies,
    // B1021
    an_unchanged_refresh_waits_for_a_repair_that_is_queued_behind_others,
    // B1022
    an_attach_outlasts_leaders_while_its_one_copy_arrives,
    // B1023
    a_readers_export_of_equal_files_ends_beside_inserts,
    // B1024
    a_join_whose_copies_are_all_spoiled_fails_though_its_leaders_keep_changing,
    // B1035
    rot_passes_for_no_rewrite_when_its_file_is_copied_back_with_its_times,
    // B1036
    a_rotten_copy_of_a_file_that_has_expired_does_not_hold_up_a_retirement,
    // B989
    no_trim_takes_a_file_that_has_left_though_the_user_has_put_it_back,
    // B990
    accepted_deletions_do_not_accept_a_backup_on_another_worker,
    a_rewritten_file_is_kept_unless_all_its_owners_are_named,
    one_workers_accepted_deletions_speak_for_a_shared_input,
    a_refusal_names_every_owner_of_the_file_that_it_doubts,
    // B991
    an_attach_of_a_url_keeps_the_files_that_it_takes_out,
    // B992
    accepted_deletions_say_so_if_a_lease_keeps_their_copies,
    // B993
    a_retirement_moves_a_file_that_has_left_though_the_user_has_put_it_back,
    // B835
    the_oldest_partition_may_expire_after_a_change_of_its_mode,
    // B836
    a_partition_may_be_replaced_by_a_staged_one_of_the_same_size,
    // B837
    an_old_file_may_expire_though_a_search_finds_copies_during_the_attach,
    // B880
    an_append_that_waits_for_a_rack_does_not_fail_the_others_of_its_table,
    // B851
    a_computed_duration_gets_the_unit_of_its_table,
    a_product_of_a_duration_stays_in_doubt_beside_another_unit,
    a_stored_computed_duration_keeps_its_unit_through_changes,
    // Guards, which held on release 0.1 too.
    a_write_to_the_log_commits_once_whatever_becomes_of_its_answer,
    a_job_id_commits_once_on_a_cluster_that_is_killed_at_the_write,
    a_race_for_a_version_loses_nobodys_commit,
    a_delta_input_is_its_latest_version_or_is_refused,
    a_replace_leaves_no_old_row_and_takes_nothing_from_the_table,
    a_folder_in_s3_is_exactly_its_objects_as_they_were_listed,
}

by_hand! {
    // These race a short --stall-timeout, or assert a time.
    // L9
    a_job_id_commits_once_with_no_cluster: [
        "a_retry_with_no_cluster_finds_its_commit_in_the_table",
    ],
    // C1
    a_readers_dry_run_does_not_freeze_the_leader: [
        "a_predicate_that_would_cost_too_much_is_refused_and_a_heavy_one_stays_within_memory",
        "the_leader_works_on_while_a_join_is_analyzed_and_plans_it_for_the_table_as_it_then_is",
    ],
    // C1
    a_filter_on_many_labels_does_not_freeze_the_leader: [
        "a_predicate_that_would_cost_too_much_is_refused_and_a_heavy_one_stays_within_memory",
        "the_leader_works_on_while_a_join_is_analyzed_and_plans_it_for_the_table_as_it_then_is",
    ],
    // C5
    an_attach_that_hangs_fails_after_its_patience: [
        "an_attach_fails_and_names_the_worker_whose_input_hangs",
    ],
    // C5
    an_attach_ends_in_time_when_an_input_disk_hangs: [
        "an_attach_fails_and_names_the_worker_whose_input_hangs",
    ],
    // C6
    a_load_whose_client_died_ends_though_someone_asks_after_it: [
        "only_the_client_that_uploads_keeps_a_load_alive",
    ],
    // C6
    a_reader_does_not_keep_a_dead_load_running: [
        "only_the_client_that_uploads_keeps_a_load_alive",
    ],
    // F1
    a_long_join_goes_on_though_its_worker_restarts_once: [
        "long-scan-redone-after-a-restart",
    ],
    // F1
    a_join_ends_where_each_look_at_a_stored_file_takes_a_second: [
        "a_slow_call_on_one_file_holds_up_no_other_file",
    ],
    // F1
    a_join_keeps_its_patience_behind_an_attach_that_advances: [
        "a_join_waits_behind_reading_that_is_for_no_job_while_that_advances",
    ],
    // F1
    an_export_waits_its_patience_once_the_holders_are_out: [
        "an_export_waits_its_whole_stall_timeout_from_the_last_byte",
    ],
    // F6
    a_waiting_client_follows_the_cluster_when_all_three_coordinators_are_replaced: [
        "a_waiting_client_outlasts_every_coordinator_of_its_command_line",
    ],
    // A guard
    a_join_that_cannot_finish_fails_within_a_few_patiences: [
        "scans_that_hang_fail_the_job",
        "a_join_without_workers_fails_once_its_stall_timeout_ends",
    ],

    // These race an election, a lease, or the time for which coordinators listen to the workers.
    // L1
    a_confirmed_table_survives_the_loss_of_one_coordinators_disk: [
        "a_table_outlasts_an_empty_disk_beside_the_half_of_the_cluster_that_missed_it",
    ],
    // L2
    two_machines_that_go_back_do_not_outvote_the_one_that_has_the_commit: [
        "old_coordinators_and_old_workers_do_not_outvote_a_leader_that_still_runs",
    ],
    // L4
    init_never_forms_a_new_cluster_over_running_workers: [
        "init_waits_for_the_next_call_of_a_running_worker",
    ],
    // F2
    a_majority_with_intact_disks_leads_again_though_most_workers_are_dead: [
        "a_coordinator_restarts_while_another_and_most_workers_are_dead",
    ],
    // N6
    a_coordinator_that_slept_while_a_standby_had_its_address_makes_no_majority_for_an_old_log: [
        "a_coordinator_backs_a_log_from_memory_only_if_that_log_has_it_as_a_voter",
    ],
    // N6
    a_coordinator_that_slept_while_a_standby_had_its_vote_does_not_back_an_old_log: [
        "a_coordinator_backs_a_log_from_memory_only_if_that_log_has_it_as_a_voter",
    ],
    // N6
    a_worker_that_slept_while_a_standby_had_its_address_does_not_vouch_for_an_old_log: [
        "a_standby_takes_one_more_witness_to_confirm_a_commit_under_any_leader",
    ],
    // N6
    a_worker_that_slept_does_not_vouch_for_a_log_in_which_a_standby_had_its_address: [
        "nothing_confirmed_is_lost_when_a_worker_sleeps_while_a_standby_has_its_address",
    ],
    // N6
    coordinators_that_slept_while_a_standby_founded_an_era_leave_the_old_one_when_workers_call: [
        "a_bare_majority_that_slept_confirms_nothing_until_it_has_heard_the_workers",
    ],
    // N6
    coordinators_that_slept_while_a_standby_founded_an_era_do_not_answer_from_the_old_one: [
        "a_bare_majority_that_slept_confirms_nothing_until_it_has_heard_the_workers",
        "no_node_is_sure_once_a_standby_may_have_bootstrapped_an_epoch",
    ],
    // N6
    coordinators_that_slept_while_they_founded_an_era_hear_the_workers_again: [
        "a_bare_majority_that_sleeps_while_it_enters_an_epoch_is_in_doubt",
    ],
    // N6
    a_lone_coordinator_that_only_slept_goes_on_in_its_era_with_most_of_its_workers: [
        "a_lone_coordinator_listens_after_a_pause_and_goes_on_only_if_the_witnesses_vouch",
    ],
    // N6
    a_commit_of_a_coordinator_that_ran_on_is_recovered_when_the_workers_return_to_its_standby: [
        "a_standby_does_not_go_on_without_a_commit_that_the_original_confirmed_after_the_workers_vouched",
    ],

    // These must strike before a job or a handshake ends. The last also needs network namespaces.
    // C4
    a_readers_unfinished_requests_do_not_take_a_worker_past_its_memory: [
        "a_worker_holds_few_and_small_unfinished_requests_of_readers_and_clients",
    ],
    // C4
    a_stranger_who_overheard_a_connection_does_not_take_a_worker_past_its_memory: [
        "only_the_beginning_of_a_long_greeting_is_read",
    ],
    // F4
    a_join_completes_when_a_worker_moves_to_the_machine_of_another: [
        "a_segment_needs_another_copy_once_its_holders_are_on_one_machine",
    ],
    // L3
    a_cluster_that_wakes_keeps_the_delta_table_that_its_restored_copy_committed: [
        "a_job_that_fails_keeps_the_files_that_a_restored_copy_of_its_cluster_has_committed",
    ],

    // This samples a coordinator's memory, which depends on when it last took a snapshot.
    // C8
    a_coordinator_does_not_grow_with_the_number_of_jobs: [
        "the_catalog_does_not_grow_with_jobs_whose_names_nobody_chose",
    ],

    // These take minutes, or several cores.
    // C8
    a_table_of_many_files_is_joined_within_memory: [
        "a_folder_with_megabytes_of_names_is_attached_within_memory",
        "scanned_splits_take_memory_from_the_runs_until_they_are_forgotten",
    ],
    // B609
    an_append_runs_once_after_many_other_jobs_and_a_change_of_all_workers: [],
    // B705
    a_join_of_49_000_columns_is_not_failed_as_stuck: [],
    // B706
    a_join_of_80_000_files_with_no_cluster_stays_within_memory: [],
    // B711
    a_wide_result_can_be_read_with_the_memory_that_wrote_it: [],
    // B717
    the_leaders_work_grows_in_step_with_the_files_of_a_table: [],
}
