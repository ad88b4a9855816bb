# `connect` and `doctor` vouched for a header that they had not seen (X304, Z311, X305)

**Found by** two models that had not written the code, beside real Postfix.

**How it showed.** With `smtp_header_checks` or `milter_header_checks` set to `$header_checks`, our rule against forgeries removed the real header (X304, Z311). With `smtpd_milter_maps`, strangers' mail passed unscanned (X305). Both commands said that all was well.

**Cause.** Only two of the settings that can refer to `header_checks` were shielded. The probe comes from loopback, which a map may treat apart. The line "It has an X-Tallyfold header" checked nothing.

**Fix.** Each reference to `$header_checks` gets the site's own checks. Then every expanded setting is compared before and after, and any other difference is refused by name. So are a map of milters, and a content filter's way back that would remove the header and not restore it.
`doctor` makes the same checks. `connect` says that its message is queued, and no more.

**Cost.** A site with a map must make the settings by hand, and `doctor` always warns there.

**Tests.** `TestConnectKeepsTheRealHeaderFromTheRuleAgainstForgedOnes` and `TestDoctorDoesNotVouchForMiltersThatAMapChooses` (`e2e/mail`).
