# A decimal comma made a size ten times larger

Status: fixed.

Found by a test of the settings by someone who did not write them.

**How it showed.** `--memory 1,5GiB` gave a bound of 15 GiB, and `log_max_size = "1,5MiB"` kept 15 MiB, with no message.

**Cause.** Flags and the cluster file each called `humanize.ParseBytes`, which drops every comma.

**Fix.** Both call `config.ParseSize`, which refuses a comma. That covers `--memory`, `--log-retention`, `--buffers`, `--cache` and `log_max_size`.

**Cost.** `1,500MiB` is refused too, since it has two readings. A node with such a setting does not start until the comma is removed.

**Tests.** `config.TestASizeWithACommaIsRefused`, and `TestAFlagsSizeWithACommaIsRefused` in `cmd/perch`.
