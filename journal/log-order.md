# Commands run in log order, and slow ones wait outside the log

**The problem.** Released slots used to run in turns by user, so that one user's slow command held up nobody else. That needed ties, late ties, walls, scopes and chains,
and three stages for each command at three different times. A batch holds many users' commands, and cannot take turns. So released slots now run strictly in log order, in `internal/apply`.

By itself, that broke fairness. In the simulator, another user's slowest write rose from about 0.2 s to 2.1 s beside a `DEL` of 2,000 keys on disk, and to 2.6 s beside endless scripts.
Fourteen tests of fairness failed. They keep their limits, and these changes make them pass:

- **Loaders** (`data/loader`) read a command's keys when its slot is received. Users take turns, a key each.
- **A request to load** goes through the log ahead of any command that reads over 64 keys, while some leased node's data exceeds its memory (`policy/preload`). Expiry does the same.
- **Each user's keys on disk are paced** at the rate of the loaders.
- **Costly commands leave gaps** of twice their estimated time.
- **Only a slow node rests** after a long command.
