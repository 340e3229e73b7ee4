# LibreQoS's files were refused or misread

**Found by** a tester of operators' files, who read LibreQoS's source.

**How it showed.** A doubly encoded name, or two sites whose names differed by a space, got the whole file refused. An old `match` took another circuit's address. A `Max` of 0 and a misspelt rate silently meant no limit.

**Cause.** The readers were stricter than LibreQoS about names, and looser about rates.

**Fix.** Control characters are replaced, long names are cut, and sites that look alike are numbered. A `match` counts only for a circuit with no devices. A missing rate is listed by `airfare check`. Refusing it was rejected, since a file that is in use would then stop all plans at an upgrade, and a low ceiling would harm a household on a guess.

**Test.** The last three tests of `gate/test_libreqos.py`.
