# The Python client lost `next_cursor` with `cursor=None`

**Found by** a model that tested the clients with real processes.

**How it showed.** A paging loop that starts with `cursor = None` ended after one page, with 100 of 326 cycles.

**Cause.** `setdefault` kept `None`, the request omitted the parameter, and without it the server sends no cursor.

**Fix.** `None` stands for the first page. With a limit but no account, the server refuses it, as it does an empty cursor.

**Test.** `test_tables_have_the_rows_of_the_commands`.
