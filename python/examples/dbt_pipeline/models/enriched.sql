-- Every scan with its parcel. Each night joins only the new scans and the changed parcels.
{{ config(materialized='incremental', incremental_strategy='refresh') }}

select parcel_id, scanned_at, event, city, grams
from {{ source('raw', 'scans') }}
left join {{ source('raw', 'parcels') }} using (parcel_id)
