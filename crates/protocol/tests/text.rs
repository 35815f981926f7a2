//! Typed text matches what its typist meant, and nothing else.

use hawser_protocol::handle;
use hawser_protocol::text::{HandleIndex, Mentions, code, mentions, search_key};

#[test]
fn a_handle_is_selected_in_any_case_and_from_any_keyboard() {
    for (typed, handle) in [
        ("bram", "Bram"),
        ("\u{feff}BRAM\u{a0} de vries ", "Bram de Vries"),
        ("e\u{301}lodie", "Élodie"),
        ("o’neil", "O'Neil"),
        ("ａｄａ", "ada"),
        ("ΝΊΚΟΣ", "Νίκος"),
        ("STRAUSS", "Strauß"),
    ] {
        assert!(handle::selects(typed, handle), "{typed}");
    }
}

#[test]
fn another_spelling_or_a_look_alike_selects_nobody() {
    for (typed, handle) in
        [("muller", "Müller"), ("lan", "Ian"), ("Brarn", "Bram"), ("\u{430}da", "ada"), ("", "a")]
    {
        assert!(!handle::selects(typed, handle), "{typed}");
    }
}

/// The directory holds one account for each skeleton, so no typed name can select two.
#[test]
fn handles_that_fold_alike_have_one_skeleton() {
    let mut handles = 0;
    for it in ('\0'..='\u{33ff}').chain('\u{a000}'..='\u{abff}').chain('\u{f900}'..='\u{1ffff}') {
        let places = [format!("{it}"), format!("A{it}"), format!("A{it}Ν"), format!("A{it}ν")];
        for name in places.iter().filter(|name| handle::check(name).is_ok()) {
            assert_eq!(handle::selected_skeleton(name), handle::skeleton(name), "{name}");
            handles += 1;
        }
    }
    assert!(handles > 1000);
}

#[test]
fn a_search_ignores_accents_but_not_marks_that_spell() {
    for (typed, text) in [
        ("muller", "Müller"),
        ("lodz", "Łódź"),
        ("isik", "IŞIK"),
        ("ipek", "İpek"),
        ("nguyen", "Nguyễn"),
        ("محمد", "مُحَمَّد"),
        ("ｸﾚｰﾝ", "クレーン"),
        ("ｶﾞｽ", "ガス"),
        ("\u{1112}\u{1161}\u{11ab}", "한"),
    ] {
        assert_eq!(search_key(typed), search_key(text));
    }
    for (one, other) in [("कम", "काम"), ("かき", "かぎ"), ("ปา", "ป่า")] {
        assert_ne!(search_key(one), search_key(other));
    }
}

#[test]
fn a_code_is_read_in_any_digits() {
    assert_eq!(code("Ａ１ｂ９-٠٩ ۴५ 09"), "a1b9094509");
}

#[test]
fn a_mention_needs_neither_the_case_nor_spaces() {
    for (text, handle) in [
        ("@Bot, go", "bot"),
        ("@ben- come", "ben"),
        ("@ben-- come", "ben"),
        ("@ben--come", "ben"),
        ("stop--@ben", "ben"),
        ("请@李明看一下", "李明"),
        ("＠adaさん", "ada"),
        ("@민수님", "민수"),
        ("@o’neil", "O'Neil"),
        ("@rene\u{301}", "René"),
    ] {
        assert!(mentions(text, handle), "{text}");
    }
    for (text, handle) in [
        ("@rene\u{301}", "rene"),
        ("@muller", "Müller"),
        ("@राम्या", "राम"),
        ("é@ada", "ada"),
        ("@ben-jamin", "ben"),
    ] {
        assert!(!mentions(text, handle), "{text}");
    }
}

#[test]
fn of_the_members_handles_the_one_that_fits_best_is_mentioned() {
    let members = ["李明", "李明华", "Bram", "Bram de Vries", "İpek", "ipek", "Ali"];
    for (text, meant) in [
        ("@李明华 请来", &["李明华"][..]),
        ("@李明请来", &["李明"]),
        ("@李明华 @李明", &["李明", "李明华"]),
        ("@bram de vries, @Bram de Wit", &["Bram", "Bram de Vries"]),
        ("@bram de vries", &["Bram de Vries"]),
        ("İyi İş @İPEK @ALİ", &["İpek", "Ali"]),
        ("İyi @ipek İş", &["ipek"]),
    ] {
        let outmatched = Mentions::of(text).outmatched(members.map(String::from));
        let is_meant = |it: &&str| mentions(text, it) && !outmatched.contains(&(*it).into());
        assert_eq!(Vec::from_iter(members.into_iter().filter(is_meant)), meant, "{text}");
    }
}

#[test]
fn what_is_marked_is_what_mentions() {
    let members = ["ben", "Bram", "Bram de Vries", "李明", "René", "O'Neil", "Strauß", "Ali"];
    let index = HandleIndex::from_iter(members.map(String::from));
    for (text, marked) in [
        ("@all @benny @ben-ali me@ben example.org/@ben", &[][..]),
        ("@all, @BEN-- come, @ben—now", &["@BEN", "@ben"]),
        ("@bram  de\nvries, @Bram de Wit", &["@bram  de\nvries", "@Bram"]),
        ("İﬃ﹫ 请＠李明看一下", &["＠李明"]),
        ("@rene\u{301}. @o’neil @STRAUSS @ALİ", &["@rene\u{301}", "@o’neil", "@STRAUSS", "@ALİ"]),
        ("@b\u{200b}en", &["@b\u{200b}en"]),
    ] {
        let spans = Vec::from_iter(index.spans(text, &[], 9).into_iter().map(|it| &text[it]));
        assert_eq!(spans, marked, "{text}");
        let mentioned = |text| members.iter().filter(move |it| mentions(text, it));
        assert!(mentioned(text).eq(mentioned(&spans.join(", "))), "{text}");
    }
    assert!(index.spans("@bram de Wit", &["Bram".into()], 9).is_empty());
    assert_eq!(index.spans("@ben @ben @ben", &[], 2), [0..4, 5..9]);
}

#[test]
fn a_turkish_handle_is_selected_in_any_case() {
    for (typed, handle) in [("ışık", "Işık"), ("YILDIZ", "Yıldız")] {
        assert!(handle::selects(typed, handle), "{typed} does not select {handle}");
        assert!(mentions(&format!("@{typed}"), handle));
    }
    for (typed, handle) in [("ipek", "İpek"), ("ALİ", "Ali")] {
        assert!(handle::may_select(typed, handle) && !handle::selects(typed, handle), "{typed}");
        assert!(mentions(&format!("@{typed}"), handle));
    }
}
