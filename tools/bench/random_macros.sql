CREATE MACRO draw_uniform(id, salt) AS (hash(hash(id) // 2 + hash(salt, {seed}) // 2) >> 11) / 2 ** 53;
CREATE MACRO draw_index(id, salt, count) AS floor(draw_uniform(id, salt) * count)::BIGINT;
/* Zipf's law: the probability of index k is about proportional to 1 / (k + 1). */
CREATE MACRO draw_skewed(id, salt, count) AS floor((count + 1) ** draw_uniform(id, salt))::BIGINT - 1;
CREATE MACRO draw_item(id, salt, items) AS items[1 + draw_skewed(id, salt, len(items))];
