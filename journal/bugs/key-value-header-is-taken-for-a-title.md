# An import took the header `key,value` for a title

Status: fixed.

Found by a tester of the new checks of headers, on real processes. No release had it.

**How it showed.** With `--header`, a file that began `key,value` and `role,user` was refused, as was the header `country,name`. 0.11 loaded both.

**Cause.** A first row of common words made the line above it a possible title, whatever that said. And `name` counted as a word for a key.

**Fix.** A line that is itself spelt like a header is no title, and `name` counts for neither column. The header `key,` above empty values is still refused, with its cause.

**Test.** Two rows of `bulk.TestWhatEachFormatMeans`.

**Cost.** A header such as `colour,name`, whose key is second, passes.
