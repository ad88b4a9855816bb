# The manual, followed under real systemd

**The problem.** Nobody had installed the package under systemd since `setup --alone` and `connect` were written. [The test of the README](connecting.md) starts each unit's command from a script, and the tests of Dovecot give it a configuration of their own.

**The trial.** A model that had read neither the code nor the journal followed the pages word for word, as an ordinary user with `sudo`. The machines were up to ten containers of Debian 12, made by `debootstrap` and booted by `systemd-nspawn`, with Debian's own settings for Postfix, Dovecot and Rspamd. They shared two busy cores and a private bridge. Networks had the default epoch of five minutes.

## What worked as written

| step | what was seen |
|---|---|
| The README's five commands | `Score: 4, as spam` |
| `connect rspamd`, `doctor`, `why`, `report --undo`; `sweep` from cron, to Junk and back | as the pages say, but for the faults below |
| Founding with four operators, one of whom ran alone | current 72 s after step 4; each was current again 2 s after its move to systemd |
| An invitation, for a site that ran alone | `join` took 73 s, and the site's mail counted 18 minutes after it had applied. It kept its reports |
| A follower as a service; the rehearsal of seven | as the pages say |
| A reboot of a lone site, of one member, and of all four | the services came back, and reports and listings were kept |
| `--hosts`, a Unix socket, a token, port 53 | all work within the units' confinement |
| An upgrade of four members from the package of 546f15f5 | current 2 s after the start, with all four listings |
| The recipes for Exim and for SpamAssassin's `spamd` | each scored a reported message |
| Removal | Postfix had none of our settings left, and mail flowed |

The settings of nodes and authorities, the allow list and a founder's card were also saved in 69 ways, as editors and other systems do. Each gave the clean file's result or was refused, but for an empty allow list, which allows nothing.

## What did not

| fault | why no test saw it | mend |
|---|---|---|
| **Dovecot's recipe failed, so no user's report arrived.** `sievec` takes its settings from the running Dovecot, and came before the restart | The tests give `sievec` a configuration file | The restart comes first |
| The first `sweep` failed on the account `nobody`, and cron logged that each minute | The tests have virtual users | The page begins with the cure, which had been near its end |
| **`make demo` said that 0 of 36 copies were known on arrival.** It still waited for the lease, though [mail is scored at the certificate](scoring-at-the-certificate.md) | Its test wanted only that all flag the campaign | It flags what a milter would score. That took 2.9 s and not 11.2, and 17 copies were known. These are single runs |
| `send` said of allowed mail that Postfix might not be connected | | It names that cause |
| An authority's command without `--dir` advised making a new authority | | It first names the package's folder |
| The token that `node.toml` said to make could be read by neither service | | The comment points to the manual's recipe |
| A purge kept an authority's key and the milter's waiting mail without saying so, and no page said how to remove the package | | Both say so |
| Recipes named `contrib/` from no folder, `doctor` lacked `sudo`, and pasting `[local]` into `node.toml` stopped the node | | The pages were changed |

We had expected the units' confinement to break something, and it broke nothing. Most faults lay between a page and Debian's own settings.

The README and the founding page were followed once more at 31f67520, on four fresh containers, with no error. The network was current after 53 s. The demo flagged its campaign in 3.4 s, and knew 16 copies on arrival.

**Not tried:** a kernel's real reboot, and a time service, which a container does not start. No test runs the Dovecot recipe as the page has it.

## The specification, read against the code

The same model then read the pages on juries, rosters, clearings and formats against the code. It found no wrong layout. It found that a proof may be 2,016 epochs late and no more, and that a jury's lead need not be its first rank. The pages also lacked who must ask for a clearing, and how a large network draws those.

It also followed each of the 29 bugs that [the index](bugs/README.md#no-longer-among-the-known-issues) calls closed, and each code that has left the known issues of 546f15f5, to a test. None was dropped while its test failed.
Three had left remainders that no list named. That of Y90 is now the known issue U260, which the outside check met on the same day. Those of Y40 and X7 are among [the limits](../docs/limits.md#less-than-the-goal), and have no test.
