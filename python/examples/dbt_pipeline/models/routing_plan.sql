-- What is still on its way to each city, and which city of a region is to be served first.
{{ config(job_options={'min_rows': 1, 'priority': 'high'}) }}

select region, city, count(*) as parcels, sum(grams) as grams,
    rank() over (partition by region order by sum(grams) desc) as place
from {{ ref('parcel_state') }}
join {{ source('raw', 'parcels') }} using (parcel_id)
join {{ ref('cities') }} using (city)
where event <> 'delivered'
group by region, city
