SELECT customer.name, route.region, count(*) AS exception_count, sum(parcel.price) AS revenue
FROM scan_events AS event
JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id
JOIN customers AS customer ON parcel.customer_id = customer.customer_id
JOIN routes AS route ON parcel.route_id = route.route_id
WHERE event.event_type = 'exception' AND event.depot_id <> {depot_id}
GROUP BY 1, 2
ORDER BY exception_count DESC, customer.name, route.region
LIMIT 100
