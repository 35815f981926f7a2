//! The agreement hash, in a form that two people can read to each other.

/// Eight groups of five digits, about 132 bits. Members at one epoch have the same code just when
/// they hold the same keys, whatever program each uses.
pub fn agreement_code(agreement: &[u8; 32]) -> String {
    let group = |bytes: &[u8; 4]| format!("{:05}", u32::from_be_bytes(*bytes) % 100_000);
    agreement.as_chunks().0.iter().map(group).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_code_is_fixed_by_the_protocol() {
        let code = super::agreement_code(&std::array::from_fn(|index| index as u8));
        assert_eq!(code, "66051 38087 10123 82159 54195 26231 98267 70303");
    }
}
