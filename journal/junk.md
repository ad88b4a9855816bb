# What a flood of claims may cost

## Memory (M210)

Seven lying mates gave one member of 1,000 true claims for eleven minutes, under eight times the default plan. It stored 6.8 million, and its heap was 1,112 MiB.
All were within the liars' allowances, which are four times the plan, and the rows of the three open shelves are in memory.

A third of the members' allowances now add at most 262,144 rows to a shelf, which leaves the default plan as it was. The limit is lifted once most holders have used an eighth of their part of it.
The member then stored 1.09 million, in 191 MiB.
