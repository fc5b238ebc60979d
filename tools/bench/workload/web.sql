-- top_pages
SELECT url, count(*) AS views, sum(bytes_sent) AS bytes FROM page_views GROUP BY url ORDER BY views DESC, url LIMIT 100
-- traffic_by_segment
SELECT country, device, browser, count(*), sum(duration_ms), count(*) FILTER (WHERE status >= 400) FROM page_views GROUP BY 1, 2, 3
-- user_agents
SELECT user_agent, count(*) AS views, max(viewed_at) FROM page_views GROUP BY 1 ORDER BY views DESC, 1 LIMIT 50
-- daily_audience
SELECT CAST(viewed_at AS date), count(*), count(DISTINCT user_id), count(DISTINCT session_id), count(DISTINCT url)
FROM page_views GROUP BY 1 ORDER BY 1
-- country_audience
SELECT country, count(DISTINCT user_id), count(DISTINCT session_id), sum(bytes_sent) FROM page_views GROUP BY 1
-- page_reach
SELECT url, count(DISTINCT user_id) AS readers FROM page_views WHERE status = 200 GROUP BY 1 ORDER BY readers DESC, url LIMIT 100
-- bounce_rate
WITH sessions AS (
  SELECT session_id, min(device) AS device, count(*) AS views, sum(duration_ms) AS duration_ms FROM page_views GROUP BY 1)
SELECT device, count(*), count(*) FILTER (WHERE views = 1), sum(duration_ms) FROM sessions GROUP BY 1
-- top_searches
SELECT lower(search_phrase) AS phrase, count(*) AS searches, count(DISTINCT session_id) FROM page_views
WHERE search_phrase IS NOT NULL GROUP BY 1 ORDER BY searches DESC, phrase LIMIT 100
-- url_sections
SELECT split_part(url, '/', 4), status, count(*) FROM page_views WHERE url LIKE '%camera%' OR url LIKE '%laptop%' GROUP BY 1, 2
-- referrer_rollup
SELECT coalesce(referrer_domain, '(direct)') AS source, country, count(*), sum(duration_ms) FROM page_views
GROUP BY ROLLUP (coalesce(referrer_domain, '(direct)'), country) HAVING count(*) >= 1000
-- plan_usage
SELECT u.plan, CAST(date_trunc('week', v.viewed_at) AS date), count(*), sum(v.bytes_sent)
FROM page_views v JOIN users u USING (user_id) GROUP BY 1, 2
-- author_readership
SELECT p.section, p.author, count(*) AS views, sum(v.duration_ms) FROM page_views v JOIN pages p USING (url)
GROUP BY 1, 2 ORDER BY views DESC, 1, 2 LIMIT 200
-- conversion
WITH sessions AS (SELECT DISTINCT session_id, country, device FROM page_views),
  revenue AS (SELECT session_id, sum(amount) AS amount FROM purchases GROUP BY 1)
SELECT country, device, count(*), count(r.amount), sum(r.amount) FROM sessions s LEFT JOIN revenue r USING (session_id) GROUP BY 1, 2
-- inactive_users
SELECT plan, count(*), min(email) FROM users u
WHERE NOT EXISTS (SELECT 1 FROM page_views v WHERE v.user_id = u.user_id AND v.viewed_at >= '2026-03-01') GROUP BY 1
-- weekly_retention
WITH activity AS (SELECT DISTINCT user_id, CAST(date_trunc('week', viewed_at) AS date) AS week FROM page_views WHERE user_id IS NOT NULL)
SELECT first_week, week, count(*) FROM (SELECT week, min(week) OVER (PARTITION BY user_id) AS first_week FROM activity) t GROUP BY 1, 2
-- landing_pages
SELECT url, count(*) AS landings FROM (
  SELECT url, row_number() OVER (PARTITION BY session_id ORDER BY viewed_at, view_id) AS step FROM page_views) t
WHERE step = 1 GROUP BY 1 ORDER BY landings DESC, url LIMIT 100
-- page_transitions
SELECT url, next_url, count(*) AS transitions FROM (
  SELECT url, lead(url) OVER (PARTITION BY session_id ORDER BY viewed_at, view_id) AS next_url FROM page_views
  WHERE viewed_at >= '2026-03-01') t
WHERE next_url IS NOT NULL GROUP BY 1, 2 ORDER BY transitions DESC, 1, 2 LIMIT 100
-- return_visits
SELECT device, count(*) FILTER (WHERE viewed_at > previous_at + INTERVAL '30 minutes'), count(*) FROM (
  SELECT device, viewed_at, lag(viewed_at) OVER (PARTITION BY user_id ORDER BY viewed_at, view_id) AS previous_at
  FROM page_views WHERE user_id IS NOT NULL) t
GROUP BY 1 ORDER BY 1
-- slowest_views
SELECT * FROM (
  SELECT country, browser, url, duration_ms,
    row_number() OVER (PARTITION BY country, browser ORDER BY duration_ms DESC, view_id) AS position FROM page_views) t
WHERE position <= 5 ORDER BY country, browser, position
-- top_pages_by_country
SELECT * FROM (
  SELECT country, url, count(*) AS views, rank() OVER (PARTITION BY country ORDER BY count(*) DESC) AS position
  FROM page_views GROUP BY 1, 2) t
WHERE position <= 10 ORDER BY country, position, url
-- slow_outliers
SELECT country, count(*) FROM (
  SELECT country, duration_ms, avg(duration_ms) OVER (PARTITION BY country, device) AS mean_ms FROM page_views) t
WHERE duration_ms > 5 * mean_ms GROUP BY 1
-- latency_percentiles
SELECT browser, percentile_disc(0.5) WITHIN GROUP (ORDER BY duration_ms), percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms)
FROM page_views GROUP BY 1 ORDER BY 1
-- bandwidth_quota
SELECT device, min(viewed_at) FROM (
  SELECT device, viewed_at, sum(bytes_sent) OVER (PARTITION BY device ORDER BY viewed_at, view_id) AS total FROM page_views) t
WHERE total > 10000000000 GROUP BY 1 ORDER BY 1
-- peak_hour_revenue
SELECT currency, max(trailing_amount) FROM (
  SELECT currency, sum(amount) OVER (PARTITION BY currency ORDER BY purchased_at
    RANGE BETWEEN INTERVAL '1 hour' PRECEDING AND CURRENT ROW) AS trailing_amount FROM purchases) t
GROUP BY 1 ORDER BY 1
-- customer_deciles
SELECT decile, count(*), sum(spent) FROM (
  SELECT sum(amount) AS spent, ntile(10) OVER (ORDER BY sum(amount) DESC, user_id) AS decile FROM purchases
  WHERE user_id IS NOT NULL GROUP BY user_id) t
GROUP BY 1 ORDER BY 1
-- error_log_export
SELECT url, viewed_at, view_id, session_id, user_agent FROM page_views WHERE status = 500 AND viewed_at >= '2026-03-15'
ORDER BY url, viewed_at, view_id
-- deep_page
SELECT url, session_id, viewed_at FROM page_views WHERE device = 'desktop' ORDER BY url, view_id LIMIT 100 OFFSET 1000000
-- latest_errors
SELECT * FROM page_views WHERE status >= 400 ORDER BY duration_ms DESC, view_id LIMIT 100
