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
		验证码 驗證碼 コード 인증 _hesl jelszó şifre lösenord salasan 密码 密碼 パスワード 비밀번호 security_alert`)
	orderCues = cuesOf(`order invoice receipt purchase booking reserv ticket tracking shipment parcel payment transaction
		bestell rechnung quittung buchung sendung zahlung commande factu fattura fatura _reçu paiement
		pedido recibo compra ordine ricevuta zamówieni faktur kvitt заказ _чек счёт 订单 訂單 番号 注文 領収 주문 결제`)
	// serialCues say that a number is one person's, and sumCues that a sum of money is.
	serialCues = slices.Concat(codeCues, orderCues)
	sumCues    = cuesOf(`receipt invoice total amount charged debited you_paid your_payment your_gift refund balance
		rechnung quittung gesamt betrag factu fattura fatura montant recibo importe ricevuta итого 領収 合計 合计 금액`)
	// subjectCues say so of any number or link in the message.
	subjectCues = slices.Concat(serialCues, cuesOf(`reset magic activat confirm refund statement appointment _bill
		shared invit quota réinitialis bestätig подтвер 確認 确认`))
	// pathCues say so in a link, whose words are English in most countries. leaveCues are in one that ends a subscription.
	pathCues  = cuesOf(`token auth login signin passw reset forgot recover confirm verif activat invit track/ tracking`)
	leaveCues = cuesOf(`unsub optout opt-out`)

	// affairCues are in a brief notice about a matter that its reader already has with its sender.
	affairCues = cuesOf(`received_your your_appl your_request your_enquiry your_inquiry your_donation your_appointment your_prescription
		your_membership your_subscription your_child your_loan your_visit your_result reminder is_due _overdue is_ready are_ready
		been_changed been_updated was_changed were_updated been_cancel been_moved been_approved rescheduled _failed if_you_did_not this_was_not_you
		ihre_anfrage ihre_bewerbung ihr_termin erinnerung wurde_geändert abholbereit fällig
		votre_demande votre_candidature rendez-vous _rappel est_prêt été_modifié
		su_solicitud tu_solicitud su_cita tu_cita recordatorio está_list tua_richiesta sua_richiesta appuntamento promemoria
		sua_solicitação lembrete uw_aanvraag afspraak herinnering przypomnienie напомина ваша_заявка 受け付け 予約 预约 已收到 접수`)

	// automaticCues are in the subjects of bounces and automatic replies.
	automaticCues = cuesOf(`auto: autoreply auto-reply auto_reply automatic_reply automated_re auto-respon autorespon
		out_of_office out_of_the_office away_from_my undeliver not_delivered absence moderator
		delivery_status delivery_fail failure_notice returned_mail _read:
		automatische_antwort abwesen unzustellbar automatisch_antwoord réponse_automatique non_remis
		respuesta_automática resposta_automática risposta_automatica autosvar автоответ 自动回复 自動応答 自動返信`)
	// awayCues are in the first words of an automatic reply.
	awayCues = cuesOf(`automatic_re automated_re auto-reply out_of_office out_of_the_office away_from_the away_from_my_desk am_away_until on_vacation annual_leave
		abwesen nicht_im_büro suis_absent fuera_de_la_oficina fuori_ufficio afwezig`)

	// bannerCues and footerCues are in the first words of what a gateway or a mail program puts above and below a letter.
	bannerCues = cuesOf(`extern outside caution außerhalb 外部`)
	footerCues = cuesOf(`confidential intended disclaimer registered liability sent_from sent_with virus vertraulich`)
	// noticeCues are somewhere in a long one.
	noticeCues = slices.Concat(footerCues, cuesOf(`confiden privileg addressee destinata adressat riservat vertrouwelijk poufn конфиденц 機密 保密`))

	// fileCues are in a note that only presents a file, and in the footers of mail that has nothing else.
	fileCues = cuesOf(`attach enclos _scan _fax payslip statement invoice receipt ticket
		 confidential virus anhang anlage anbei vertraulich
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
