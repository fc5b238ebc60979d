{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='day') }}
select created_at::date as day, count(*) as parcel_count from {{ source('raw', 'parcels') }}
{% if is_incremental() %} where created_at >= (select max(day) from {{ this }}) {% endif %} group by 1
