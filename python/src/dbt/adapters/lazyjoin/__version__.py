"""dbt reads this, and wants it to be a release of dbt: the one that the adapter is tested with."""

version = "1.11.17"
