-- The tables of the SQL test files. Every value is a function of the row number, so that PostgreSQL and
-- Plimsoll build the same rows.
CREATE TABLE routes AS
SELECT CAST(n AS smallint) AS route_id,
       CASE WHEN n % 7 <> 0 THEN 'region ' || n % 4 END AS region,
       CAST(n * 12.5 AS numeric(8, 1)) AS min_price
FROM generate_series(0, 29) AS series(n);

CREATE TABLE parcels AS
SELECT n AS parcel_id,
       CASE WHEN n % 11 <> 0 THEN CAST(n * n % 37 AS integer) END AS route_id,
       'KOBALT-TRACKING-' || n * 7919 % 9000 AS tracking_number,
       CAST(n * 131 % 40000 / 100.0 AS numeric(10, 2)) AS price,
       CASE WHEN n % 13 <> 0 THEN CAST(n * 17 % 400 AS double precision) / 8 END AS weight,
       DATE '2026-01-01' + CAST(n % 60 AS integer) AS created_on,
       CASE WHEN n % 5 <> 0 THEN n % 3 = 0 END AS is_express
FROM (SELECT CAST(high * 100 + low AS bigint) AS n
      FROM generate_series(0, 199) AS h(high), generate_series(0, 99) AS l(low)) AS series;

-- Parcel 7 has a tenth of the events. Some events have no parcel, or one that does not exist.
CREATE TABLE events AS
SELECT n AS event_id,
       CASE WHEN n % 10 = 0 THEN 7 WHEN n % 101 <> 0 THEN n * 48271 % 21001 END AS parcel_id,
       CAST(n * n % 23 AS integer) AS depot_id,
       TIMESTAMP '2026-01-01' + n * 7919 % 86400 * INTERVAL '1 minute' AS scanned_at,
       CASE WHEN n % 9 <> 0 THEN CAST(n * 37 % 500 AS integer) END AS dwell_seconds
FROM (SELECT CAST(high * 100 + low AS bigint) AS n
      FROM generate_series(0, 599) AS h(high), generate_series(0, 99) AS l(low)) AS series;

-- Only a row whose `k` is 0 or NULL has a zero, or text that is not a number.
CREATE TABLE t (k, a, s) AS
VALUES (1, 2, '1'), (2, 1, '3'), (2, 3, NULL), (0, 0, 'all'), (NULL, 0, 'x'), (3, NULL, '1');
CREATE TABLE u (k, b, s, r) AS
VALUES (1, 1, '2', '1'), (3, 2, '3', NULL), (0, 0, 'x', 'all'), (NULL, 2, 'all', 'x');
CREATE TABLE v (k, a, b) AS
VALUES (1, 1, 2), (1, 3, 1), (2, 2, 2), (4, 1, NULL);
