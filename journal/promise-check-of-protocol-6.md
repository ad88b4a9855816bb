# The promises of protocol 6, checked from outside

The checks are [the promise check](../contrib/promise-check/README.md) and [the outside check](../contrib/outside-check/README.md). Their author wrote none of the node, but for the fixes that are named below.

## Runs

Every run is here, the failing ones too. "Busy" is the share of a scene's cores that were in use, by it or by other work.

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|---|---|---|---|---|---|---|
