# The nightly pipeline, on the tables of make_sample.py. docs/guide/dbt.md says how to run it.
name: freight
profile: freight
flags:
  send_anonymous_usage_stats: false
models:
  freight:
    +materialized: table
