# Two flags and a key file were misread

**Found by.** An independent model's test.

**How it showed.** `uplink set --window 'Sat,Sun ...'` split at the comma, `--soak 1d` was refused, and a malformed second publisher key was ignored.

**Cause.** Each flag had its own parser, and `pem.Decode` skips a malformed block.

**Fix.** The flags share the parsers of `activation set` and `token create`. A key file must have as many keys as blocks. The first version also counted a block that was commented out, and stopped such agents at their upgrade; an independent model's test found that.

**Cost.** An agent with such a file no longer starts until it is corrected.

**Test.** `TestSoakAcceptsDays`, `TestInvalidFilesAreRefused`.
