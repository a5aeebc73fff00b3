
/// `tools/test-upgrade` appends this to `crates/core/src/lib.rs`. As `#[serde(with)]` of any field, it sends a new
/// field after that one, and so changes the message without a change to the code that builds or reads it.
#[allow(missing_docs, reason = "it is only in a copy of the tree")]
pub mod and_a_new_field {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    type New = crate::Since<{ crate::PROTOCOL_VERSION }, u64>;

    pub fn serialize<T: Serialize, S: Serializer>(old: &T, serializer: S) -> Result<S::Ok, S::Error> {
        let new: New = crate::Since(1 << 40);
        (old, new).serialize(serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        <(T, New)>::deserialize(from).map(|(old, _)| old)
    }
}
