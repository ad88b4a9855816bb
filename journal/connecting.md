# Connecting mail software

**Problem.** The guide's thirteen `postconf` lines replaced a site's own milters and header checks. `doctor` passed with the milter dead, and with Tallyfold removed from Postfix's settings.

## Changing Postfix

`postconf` reads and writes every setting, so nothing here parses Postfix's files. A test holds the result against the guide's own lines.

| to undo | |
|---|---|
| keep copies of both files | It loses each edit since |
| take out whatever names Tallyfold | It cannot tell an empty `mime_header_checks` of ours from the site's |
| **record each setting's value before and after** | One that is as we left it goes back. From one that was edited, only our items are taken out |

A site's own cleanup service is copied, and not edited, since its submission port may use it too. `postconf -P` refuses a value with a space, as an inline table has; the first test with a site's own `-o header_checks` found that. Such an option is written as part of its whole service.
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
