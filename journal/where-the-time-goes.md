# Where the time goes

## The questions for a cluster

One machine carries about 600 sites, and its controllers share their cores with the lab. Only many machines can answer these.

1. What does 0.7.0 do at two million viewers when each site's owner and standby have their own links? No earlier run of that size had more than 240 links, and a real fleet has 6,000.
2. What do touching the heap ahead of need and admitting after one commit change there, and what is then the largest wait?

A run of 200 sites on eight machines comes first, to try the scripts and the table.
