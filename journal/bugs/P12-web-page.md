# P12: wrong or missing statements on the web page

- **Found by** the tester of the web page (a model).
- **Symptom.** A stopped coordinator looked healthy. A long query that had just ended was not in the history. A query that waited had "no distributed plan".
  An unknown id gave "Cannot refresh". At 1,280 px a column was cut off, and the median line crossed periods without workers.
- **Cause.** Requests had no timeout, the history was ordered by submission, and each case shared a text or a path with another.
- **Fix.** Requests time out after 5 s, and the warning stays in view. The history is ordered by the end of execution. The texts, the layout and the line are corrected.
- **Later.** [Syntax errors are listed](client-omissions.md), and a query that waits inside a worker has a `wait_reason`.
- **Tests.** The last four in `tests/operations/test_web_page.py`.
