name: dbt_lazyjoin
config-version: 2
macro-paths: ["macros"]
