-- Scans can arrive late, so the table's last day is counted again.
{{ config(materialized='incremental', incremental_strategy='insert_overwrite', partition_by='day') }}

select day, city, count(*) as scans, sum(grams) as grams
from {{ ref('dated_scans') }}
where city is not null
{% if is_incremental() %}
  and day >= (select max(day) from {{ this }})
{% endif %}
group by all
