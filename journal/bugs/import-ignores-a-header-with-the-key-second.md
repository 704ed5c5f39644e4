# An import ignored a header that had the key second

Status: fixed.

Found by the review that listed the bugs of 09ef4bda.

**How it showed.** With `--header`, a file that began `reason,key` or `reason,player_id` was loaded with its reasons as keys. Only `value,key` was refused.

**Cause.** Two words were compared, and any other header was skipped unread.

**Fix.** `bulk/columns.go` ranks each label between "value" and "key" by its words, and refuses a header whose second ranks higher. Without `--header`, a first row with `key` or `value` in either column is taken for a possible header, unless the rows below show that it is data.

Variants of five samples then showed that `--header` skipped a title, or `sep=,`, and loaded the header below it as a key. A skipped row without a second label, or one above usual labels, is now refused. Of the 173 variants, one other is misread: swapped columns without a header.

**Not chosen.** To obey the header would misread `user,key`, which may hold each user's secret key. To demand `--header` or its opposite for every file would stop the manual's own commands.

**Test.** `bulk.TestAHeaderThatPutsTheKeySecondIsNeverIgnored`.

**Cost.** A right file with a header such as `name,id` needs that renamed. Labels in other languages say nothing, and a file without a header cannot show that its columns are swapped.
