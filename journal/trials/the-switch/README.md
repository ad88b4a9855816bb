# The switch to streams

This makes streams the only counting plane, and rewrites the manual for that. [The journal's entry](../../the-switch.md) says why it is not applied. On commit `bb0c58e2`, with this folder copied to `/tmp/the-switch`:

    xargs git rm -q < /tmp/the-switch/deleted.txt
    git apply --index /tmp/the-switch/changes.patch
