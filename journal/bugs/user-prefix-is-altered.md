# `perch user` altered a prefix that was not UTF-8

Status: fixed.

Found by a tester of the operator's tools.

**How it showed.** `perch user game --write $'\xff'` printed the prefix `\u00FF`, which is two other bytes. So the user would have had rights over other keys than were asked for.

**Cause.** TOML holds only UTF-8, and the encoder took the byte for a character.

**Fix.** The command refuses such a prefix.

**Test.** `TestUserRefusesAPrefixThatIsNotUTF8` in `cmd/perch` fails without the fix.

**Cost.** None.
