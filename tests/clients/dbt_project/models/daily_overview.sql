{{ config(materialized='view', grants={'select': ['finance']}) }}
select (select count(*) from {{ ref('staged_parcels') }}) as parcel_count,
    (select count(*) from {{ ref('route_revenue') }}) as route_count,
    (select count(*) from {{ ref('daily_merge') }}) as day_count
