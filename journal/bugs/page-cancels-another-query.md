# A click on the web page cancelled the next query

- **Found by** the page tester (a model).
- **Symptom.** With the pointer on the lower half of a Cancel button, and about 17 rows above it ending, the click hit the next query. Also, a paused history had no note, and a lost worker sorted below the ten shown.
- **Cause.** A row was 28.0 px high with its button and 27.3 px without. Workers were sorted by memory alone.
- **Fix.** Live rows have a fixed height, and the confirmation shows the query's id. The history says when it is paused. Workers that are not active come first, and the filter ignores letter case.
- **Tests.** `test_cancel_button_does_not_move_when_many_queries_above_it_end`, `test_lost_worker_is_listed_first_and_found_in_any_letter_case` and `test_history_row_stays_under_the_pointer`.
