-- macros
CREATE MACRO draw_word(id, salt) AS draw_item(id, salt, [
    'guide', 'review', 'best', 'wireless', 'budget', 'kitchen', 'travel', 'camera', 'outdoor', 'laptop', 'winter',
    'comparison', 'headphones', 'garden', 'electric', 'beginner', 'furniture', 'running', 'storage', 'coffee']);
CREATE MACRO get_section(page) AS draw_item(page, 'section', [
    'products', 'articles', 'support', 'community', 'deals', 'documentation', 'videos', 'press-releases']);
CREATE MACRO format_url(page) AS concat('https://www.example.com/', get_section(page), '/',
    draw_word(page, 'first'), '-', draw_word(page, 'second'), '-', draw_word(page, 'third'), '-', page);
CREATE MACRO format_user_id(id) AS 'usr_' || md5('user' || id)[:24];
CREATE MACRO format_session_id(session) AS md5('session' || session)::UUID::VARCHAR;
/* One crawler has 8% of the sessions, and 20% are anonymous. */
CREATE MACRO get_user(session) AS CASE
    WHEN draw_uniform(session, 'kind') < 0.08 THEN 0
    WHEN draw_uniform(session, 'kind') < 0.8 THEN floor(draw_uniform(session, 'user') ** 2 * {users})::BIGINT END;
CREATE MACRO get_time(fraction) AS TIMESTAMP '2026-01-01' + to_seconds(floor(fraction * 90 * 86400)::BIGINT);
-- page_views
SELECT id AS view_id, get_time(id / {page_views}) AS viewed_at, format_session_id(session) AS session_id,
    format_user_id(get_user(session)) AS user_id, format_url(draw_skewed(id, 'page', {pages})) AS url,
    CASE WHEN draw_uniform(id, 'direct') < 0.6 THEN
        concat('www.', draw_word(referrer, 'domain'), referrer, '.example.org') END AS referrer_domain,
    draw_item(session, 'country', ['United States', 'India', 'Germany', 'United Kingdom', 'Brazil', 'Japan',
        'France', 'Canada', 'Republic of Korea', 'Mexico', 'Australia', 'Netherlands', 'South Africa',
        'United Arab Emirates', 'Poland', 'New Zealand']) AS country,
    draw_item(agent, 'device', ['mobile', 'desktop', 'tablet', 'tv']) AS device,
    draw_item(agent, 'browser', ['Chrome', 'Safari', 'Edge', 'Firefox', 'Samsung Internet', 'Opera']) AS browser,
    concat('Mozilla/5.0 (', device, '; rv:', agent % 17, '.0) AppleWebKit/537.36 (KHTML, like Gecko) ',
        browser, '/', 90 + agent % 40, '.0.', agent) AS user_agent,
    draw_item(id, 'status', [200, 200, 200, 200, 200, 200, 304, 301, 404, 500])::SMALLINT AS status,
    (20 + draw_skewed(id, 'duration', 60000) + draw_index(id, 'jitter', 300))::INTEGER AS duration_ms,
    2000 + draw_index(id, 'bytes', 900000) AS bytes_sent,
    CASE WHEN draw_uniform(id, 'search') < 0.1 THEN concat_ws(' ', draw_word(id, 'first'),
        draw_word(id, 'second'), draw_skewed(id, 'model', 5000)) END AS search_phrase
/* A session has 6 views, and consecutive views are spread over 2,000 sessions. */
FROM (SELECT id, id // 6 + draw_index(id, 'session', 2000) AS session,
        draw_skewed(session, 'agent', 3000) AS agent, draw_skewed(id, 'referrer', 20000) AS referrer FROM ids)
-- users
SELECT format_user_id(id) AS user_id, concat('Company ', draw_skewed(id, 'company', 50000), ' Ltd') AS company,
    concat(draw_word(id, 'name'), '.', id, '@mail', draw_skewed(id, 'provider', 300), '.example.net') AS email,
    draw_item(id, 'plan', ['free', 'starter', 'professional', 'enterprise']) AS plan,
    DATE '2023-01-01' + draw_index(id, 'signup', 1095)::INTEGER AS signed_up_on
FROM ids
-- pages
SELECT format_url(id) AS url, get_section(id) AS section, 'author-' || draw_index(id, 'author', 2000) AS author,
    (100 + draw_index(id, 'words', 4000))::INTEGER AS word_count
FROM ids
-- purchases
SELECT 'ord_' || md5('order' || id) AS order_id, format_session_id(session) AS session_id,
    format_user_id(get_user(session)) AS user_id, get_time(id / {purchases}) AS purchased_at,
    concat('SKU-', upper(draw_word(product, 'sku')), '-', product) AS product_sku,
    draw_item(session, 'currency', ['USD', 'EUR', 'INR', 'GBP', 'JPY']) AS currency,
    ((199 + draw_index(id, 'amount', 50000)) / 100)::DECIMAL(12, 2) AS amount
FROM (SELECT id, id * {page_views} // {purchases} // 6 + draw_index(id, 'buyer', 20) AS session,
        draw_skewed(id, 'product', 100000) AS product FROM ids)
