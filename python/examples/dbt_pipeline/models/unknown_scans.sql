-- A log of the scans whose parcel was not registered on their night.
{{ config(materialized='incremental', incremental_strategy='append') }}

select day, parcel_id, scanned_at
from {{ ref('dated_scans') }}
where city is null
{% if is_incremental() %}
  and day > (select max(day) from {{ this }})
{% endif %}
