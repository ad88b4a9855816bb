# Ported tests

No fault test is dropped with the rule that it tested. Each one that has been renamed, restaged or removed since
commit 958722a has a line here. The last column gives the finding of a second reading, made apart from the change.

| test at 958722a | what it protected | what does so now, and what changed | as strict? |
|---|---|---|---|
