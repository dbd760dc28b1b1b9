# The rate of a drain

**Problem.** 150 workers drained 2.5M to 3.5M events/s, where the network allows 9M to 15M. [No thread was busy](../measurements/drain.md): all waited for one reader on a host that was short of CPU time.
