# S3: the page's Cancel stopped another user's query

- **Found by** the tester of the web page (a model).
- **Symptom.** When a query ended, the rows below it moved up, and the pointer was then on the next user's button.
- **Cause.** The table was redrawn by position each second.
- **Fix.** While the table has the pointer or the focus, a query that ends keeps its row. Cancel asks for confirmation, with the query's user and text.
- **Test.** `test_cancel_button_stays_with_its_query` in `tests/operations/test_web_page.py`.
