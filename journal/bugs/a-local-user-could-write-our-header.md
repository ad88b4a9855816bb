# A local user could write our header (M131)

The rule that removes `X-Tallyfold` moved from `header_checks` to port 25, so that a content filter could hand mail back by `sendmail`. Any local user's header then passed too.

The recipe now has `non_smtpd_milters`. The milter keeps a header that it gave that author within the hour, and removes any other. It scans no such mail, which is the relay's own.
While the milter is down the header still passes, and mail that is in a filter while the milter restarts loses it. `TestALocalUserCannotWriteOurHeader` uses real Postfix.
