package fingerprint

// This file has the words by which mail is spared. They reach no key, so relays need not agree on them.

import (
	"slices"
	"strings"
)

// A cue is found anywhere, even inside a word. An underscore in it stands for a space.
var (
	codeCues = cuesOf(`code passw _pin _otp token verif login log-in log_in logon sign-in sign_in authenti one-time
		_kod kode koodi codigo codice kennwort wachtwoord contraseña senha hasło код парол رمز קוד κωδικ รหัส
		验证码 驗證碼 コード 인증`)
	orderCues = cuesOf(`order invoice receipt purchase booking reserv ticket tracking shipment parcel payment transaction
		bestell rechnung quittung buchung sendung zahlung commande factu fattura fatura _reçu paiement
		pedido recibo compra ordine ricevuta zamówieni faktur kvitt заказ _чек счёт 订单 訂單 番号 注文 領収 주문`)
	// serialCues say that a number is one person's, and sumCues that a sum of money is.
	serialCues = slices.Concat(codeCues, orderCues)
	sumCues    = cuesOf(`receipt invoice total amount charged debited you_paid your_payment refund balance
		rechnung quittung gesamt betrag factu fattura fatura montant recibo importe ricevuta итого 領収 合計 合计`)
	// subjectCues say so of any number or link in the message.
	subjectCues = slices.Concat(serialCues, cuesOf(`reset magic activat confirm refund statement appointment _bill
		réinitialis bestätig подтвер 確認 确认`))

	// automaticCues are in the subjects of bounces and automatic replies.
	automaticCues = cuesOf(`auto: autoreply auto-reply auto_reply automatic_reply automated_re auto-respon autorespon
		out_of_office out_of_the_office away_from_my undeliver delivery_status delivery_fail failure_notice returned_mail _read:
		automatische_antwort abwesen unzustellbar automatisch_antwoord réponse_automatique non_remis
		respuesta_automática resposta_automática risposta_automatica autosvar автоответ 自动回复 自動応答 自動返信`)

	// fileCues are in a note that only presents a file, and in the footers of mail that has nothing else.
	fileCues = cuesOf(`attach enclos _scan confidential virus anhang anlage anbei vertraulich
		joint adjunt allegat _anex bijlage załącz вложен 添付 附件 첨부`)
)

// folded returns a text as that of a part is kept.
func folded(written string) string {
	var t text
	t.write([]byte(written))
	return string(t.start)
}

func cuesOf(list string) (cues []string) {
	for cue := range strings.FieldsSeq(folded(list)) {
		cues = append(cues, strings.ReplaceAll(cue, "_", " "))
	}
	return cues
}

// hasCue takes a text that is folded.
func hasCue(text string, cues []string) bool {
	text = " " + strings.ToLower(text)
	return slices.ContainsFunc(cues, func(cue string) bool { return strings.Contains(text, cue) })
}
