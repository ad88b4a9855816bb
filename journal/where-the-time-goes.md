# Where the time goes

**The question for many machines.** On 32 cores, 1,000 nodes list nothing under the new counting plane, so that run shows only a queue. Where does a listing's time go among 1,000 when CPU is not the limit, and what does a node then cost?
Among 500, an honest node takes 6.5% of a core and a liar 4%, so 1,000 need about 60 cores. The tunnels between machines took another 20 in [earlier runs](three-sites.md), and times grow from 70% busy. So we take 20 machines of 8 cores.
