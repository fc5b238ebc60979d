SELECT scanned_at, depot_id, event_type, dwell_seconds
FROM scan_events
WHERE parcel_id = {parcel_id}
