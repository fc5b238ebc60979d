-- macros
/* No column is correlated with the order of the rows, and keys are spread over their whole type. */
CREATE MACRO get_account_id(account) AS (hash(hash(account), 'account')::HUGEINT - 9223372036854775808)::BIGINT;
CREATE MACRO format_merchant_code(merchant) AS 'M-' || md5('merchant' || merchant)[:8] || '-' || merchant;
/* Half of the rows follow Zipf's law. One in 20 of the others refers to no row. */
CREATE MACRO draw_reference(id, salt, count) AS CASE WHEN draw_uniform(id, salt || ' kind') < 0.5
    THEN draw_skewed(id, salt, count) ELSE draw_index(id, salt, count * 1.05) END;
/* Most amounts exceed 32 bits, and one in 1,000 exceeds 64. */
CREATE MACRO draw_amount(id, salt) AS ((draw_index(id, salt, 1e12) - 50000000000)::DECIMAL(38, 0)
    * CASE WHEN draw_uniform(id, salt || ' size') < 0.001 THEN 1000000007 ELSE 1 END * 0.00000001)::DECIMAL(38, 8);
CREATE MACRO draw_country(id) AS draw_item(id, 'country', ['United States', 'India', 'Germany', 'United Kingdom',
    'Brazil', 'Japan', 'France', 'Canada', 'Republic of Korea', 'Mexico', 'United Arab Emirates', 'Poland']);
-- payments
SELECT CASE WHEN draw_uniform(id, 'guest') > 0.02 THEN get_account_id(draw_reference(id, 'account', {accounts})) END AS account_id,
    format_merchant_code(draw_reference(id, 'merchant', {merchants})) AS merchant_code,
    TIMESTAMP '2026-01-01' + to_microseconds(draw_index(id, 'time', 180 * 86400e6)) AS paid_at,
    (hash(draw_skewed(id, 'terminal', 200000)) >> 8)::BIGINT AS terminal_id,
    draw_item(id, 'channel', ['card_present', 'online', 'recurring', 'transfer', 'telephone_order']) AS channel,
    draw_amount(id, 'amount') AS amount,
    CASE WHEN draw_uniform(id, 'free') > 0.3 THEN draw_index(id, 'fee', 5000)::INTEGER END AS fee_cents,
    draw_index(id, 'risk', 1000)::SMALLINT AS risk_score
FROM ids
-- accounts
SELECT get_account_id(id) AS account_id, draw_country(id) AS country,
    (hash(draw_index(id, 'branch', 3000)) >> 33)::INTEGER AS branch_id, draw_amount(id, 'limit') AS credit_limit,
    DATE '2015-01-01' + draw_index(id, 'opened', 4000)::INTEGER AS opened_on
FROM ids
-- holders
SELECT get_account_id(draw_index(id, 'holder', {accounts})) AS account_id,
    draw_item(id, 'role', ['owner', 'joint_owner', 'authorized_user', 'guardian']) AS role,
    (1930 + draw_index(id, 'birth', 78))::SMALLINT AS birth_year
FROM ids
-- merchants
SELECT format_merchant_code(id) AS merchant_code, draw_country(-id) AS country,
    'Merchant category ' || draw_skewed(id, 'category', 900) AS category
FROM ids
