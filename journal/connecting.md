# Connecting mail software

**Problem.** The guide's thirteen `postconf` lines replaced a site's own milters and header checks. `doctor` passed with the milter dead, and with Tallyfold removed from Postfix's settings.

## Changing Postfix

At first `postconf` read and wrote every setting, so that nothing here parsed Postfix's files. That was a wrong guess: it [changed rules, and merged services](bugs/connect-changed-what-it-had-not-read.md).

| to change | |
|---|---|
| `postconf`, and refuse white space or repeats | Finding those takes a parser anyway. It also rewrites a service's layout, and replaces a link |
| append a block that overrides | Every daemon warns of each line, and a later `postconf -e` edits the wrong one |
| leave `header_checks`, and give only port 25 the rule | An option cannot refer to the parameter that it overrides, so later edits to `header_checks` would miss port 25 |
| **edit the text, and have `postconf` judge a copy** | It must read each value as we do, and every expanded setting must be as before, but for our items |

A test holds the result against the guide's own lines. Another generates sites, edits them between `connect` and `--undo`, and compares each with a twin that was only edited.
It found two faults in the new code. Port 25 and `pickup` were given one copy of a shared cleanup service. And `postconf` misreads `-oname=value` if there is a second `o`, which our own value had added.
Taking a last line's end away again made the undo exact, but `postconf -e` then joined two lines, so the end stays.

| to undo | |
|---|---|
| keep copies of both files | It loses each edit since |
| take out whatever names Tallyfold | It cannot tell an empty `mime_header_checks` of ours from the site's |
| **record each setting's value before and after** | One that is as we left it goes back. From one that was edited, only our items are taken out |

A site's own cleanup service is copied, and not edited, since its submission port may use it too.
mailcow's and docker-mailserver's files were connected and undone too, and came back to the same settings.

## Checking the path

| option | |
|---|---|
| compare the settings, and dial the milter | It misses a Postfix that was not reloaded, a milter that turns this host away, and one with the wrong token |
| send a message | It finds all of those, but each `doctor` would deliver mail |
| **offer a sender that the milter refuses, with a word on its node** | It finds them too, before any text is sent. Only the server's own machine gets that answer, or a spammer could ask when mail passes unchecked |

Rspamd is shown a message with no keys and a header of ours. Its answer tells the three cases apart: it asks the scan port, it scores the header, or it has not loaded the recipe.

## The README's five commands

`e2e/ops` gives them as they are written, on the real package and Debian's own settings for Postfix and Rspamd, in overlays of `/etc`, `/usr` and `/var`. systemd does not run there. A script starts each unit's command as its user, so the units' confinement is not part of that test.
