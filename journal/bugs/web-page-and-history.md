# Mistakes of the web page and of its history

Found by the tester of the web page (a model). The tests are in `tests/operations/test_web_page.py`, and the first in `tests/store/test_delivery_history.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A delivery that outlasted 1,000 queries was missing | It kept the position at which its result was saved | Its end makes it the newest entry | `test_long_delivery_stays_in_the_history` |
| A killed coordinator's query showed 128 ms as final | A record did not say that it was saved while running | `has_partial_figures`: the page shows `≥`, and `system.queries` NULL | `test_query_of_a_killed_coordinator_has_no_final_figures` |
| The cache showed a renamed table's old name, and all rows after a worker's loss | A segment has the name and the count from when it was formed | The name comes from the catalog, and the page marks incomplete rows | `test_cached_table_has_its_new_name_and_is_incomplete_without_a_worker` |
| New live rows were clipped | The sections above a table in use had fixed heights | They may grow, and the page scrolls by as much. The focus alone fixes nothing | `test_new_live_rows_are_visible_while_the_history_is_in_use` |
| An ended query stayed "ended" | Its outcome was looked up only in the history's current page | It is fetched by id | `test_pinned_row_shows_its_outcome` |
| A history link lost the focus | Cells are replaced by position | The query's new link gets it | `test_history_link_keeps_its_focus` |
| The search missed SQLSTATEs, "retried" and leading comments | They were not among its texts, and a statement's text began at its first token | They are, and a statement has the comments between its semicolons | `test_history_search_finds_a_sqlstate_and_comments` |
| An upper-case or ambiguous id was "not found" | Neither case was handled | It is folded, and an ambiguous prefix is reported as such | `test_query_id_prefix_may_be_upper_case_and_must_be_unique` |
| A wait reason pushed the buttons out of view | Its column had no limit | It is truncated, with a tooltip | `test_cancel_button_fits_a_narrow_window` |
