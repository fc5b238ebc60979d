SELECT scan_count, count(*) AS parcel_count, sum(dwell_seconds) AS dwell_seconds
FROM (
    SELECT parcel_id, count(*) AS scan_count, sum(dwell_seconds) AS dwell_seconds
    FROM scan_events
    WHERE depot_id <> {depot_id}
    GROUP BY parcel_id
) AS parcel_totals
GROUP BY scan_count
