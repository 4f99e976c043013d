# Two names that are not UTF-8 became one

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** `subscribe caf\xe9` printed the lines of `publish caf\xe8`. de8415a has it too.
- **Cause:** The argument parser replaces invalid bytes with U+FFFD before any check.
- **Fix:** Every command refuses such an argument.
- **Test:** `TestCommandsFailForAnArgumentThatIsNotUTF8`.
- **Cost:** None known: such an argument never reached a command unchanged. Environment variables are not checked.
