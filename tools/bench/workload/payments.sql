-- branch_month
SELECT a.branch_id, CAST(date_trunc('month', p.paid_at) AS date), count(*), sum(p.amount), max(p.risk_score)
FROM payments p JOIN accounts a USING (account_id) WHERE p.risk_score <> {depot_id} GROUP BY 1, 2
-- holder_spending
SELECT h.role, h.birth_year, count(*), sum(p.fee_cents), min(p.paid_at)
FROM payments p JOIN holders h USING (account_id) WHERE p.risk_score <> {depot_id} GROUP BY 1, 2
-- category_channel
SELECT m.category, p.channel, count(*), sum(p.amount), count(p.fee_cents)
FROM payments p JOIN merchants m USING (merchant_code) WHERE p.risk_score <> {depot_id} GROUP BY 1, 2
-- terminal_exposure
SELECT p.terminal_id, count(*), count(a.account_id), max(a.credit_limit)
FROM payments p LEFT JOIN accounts a USING (account_id) WHERE p.paid_at >= TIMESTAMP '{date}' GROUP BY 1
-- country_reconciliation
SELECT a.country, p.channel, count(*), count(p.paid_at), sum(p.fee_cents)
FROM payments p FULL JOIN accounts a ON p.account_id = a.account_id AND p.risk_score <> {depot_id} GROUP BY 1, 2
-- risky_accounts
SELECT country, branch_id, count(*), sum(credit_limit) FROM accounts a
WHERE EXISTS (SELECT 1 FROM payments p WHERE p.account_id = a.account_id AND p.risk_score > {depot_id}) GROUP BY 1, 2
-- idle_merchants
SELECT category, country, count(*), min(merchant_code) FROM merchants m
WHERE NOT EXISTS (SELECT 1 FROM payments p WHERE p.merchant_code = m.merchant_code AND p.paid_at >= TIMESTAMP '{date}')
GROUP BY 1, 2
-- unheld_payments
SELECT channel, CAST(paid_at AS date), count(*), sum(amount) FROM payments p
WHERE risk_score <> {depot_id} AND NOT EXISTS (SELECT 1 FROM holders h WHERE h.account_id = p.account_id) GROUP BY 1, 2
