package known

import (
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// sharedDomains give an address to whoever asks, or to every customer.
var sharedDomains = strings.Fields(`
	126.com 139.com 163.com abv.bg aim.com alice.it aliyun.com att.net bellsouth.net bigpond.com bk.ru
	bluewin.ch bol.com.br btinternet.com centrum.cz charter.net comcast.net cox.net daum.net disroot.org
	docomo.ne.jp duck.com earthlink.net email.com email.cz foxmail.com free.fr freemail.hu freenet.de
	gmail.com googlegroups.com googlemail.com groups.io hanmail.net hey.com hushmail.com i.ua icloud.com
	inbox.lv inbox.ru interia.pl internet.ru laposte.net libero.it list.ru mac.com mail.com mail.de mail.ru
	mailbox.org mailfence.com me.com msn.com naver.com o2.pl onet.pl onmicrosoft.com orange.fr pm.me
	proton.me qq.com rambler.ru rediffmail.com rocketmail.com rogers.com runbox.com sapo.pt sbcglobal.net
	seznam.cz sfr.fr shaw.ca sina.com sky.com sohu.com substack.com t-online.de telenet.be terra.com.br
	tuta.com tuta.io ukr.net uol.com.br verizon.net virgilio.it wanadoo.fr web.de wp.pl ya.ru yeah.net
	ymail.com ziggo.nl zoho.com`)

// sharedNames are such providers with a domain in many countries, as in yahoo.co.uk.
var sharedNames = strings.Fields("aol fastmail gmx hotmail live outlook posteo protonmail tutanota yahoo yandex zohomail")

// IsShared says whether a domain, or one above it, is among the large providers of mailboxes.
// No such list is complete, so an operator can add to it.
func IsShared(domain string) bool {
	organisation, err := publicsuffix.EffectiveTLDPlusOne(domain)
	if err != nil {
		return true // It is a public suffix, or no domain at all.
	}
	name, _, _ := strings.Cut(organisation, ".")
	return slices.Contains(sharedDomains, organisation) || slices.Contains(sharedNames, name)
}
