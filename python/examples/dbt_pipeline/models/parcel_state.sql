-- The latest scan of each parcel.
{{ config(materialized='incremental', incremental_strategy='merge', unique_key='parcel_id') }}

select parcel_id, event, scanned_at
from {{ source('raw', 'scans') }}
{% if is_incremental() %}
where scanned_at > (select max(scanned_at) from {{ this }})
{% endif %}
qualify row_number() over (partition by parcel_id order by scanned_at desc, event) = 1
