# Stamped reports ended a refusal by claims (E32)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** With only `--claim-action reject`, a spam was delivered again once gateways reported it too.

**Cause.** A finding names one scheme, and the milter took only that one's action.

**Fix.** The finding says `also_claimed`, and the stricter action applies.

**Test.** `TestActions`, the case "both".

**Cost.** A new field in the API.
