{{ config(materialized='ephemeral') }}

select *, cast(scanned_at as date) as day from {{ ref('enriched') }}
