//! How a session's list of chunks grows. Such lists are half of a node's heap.

/// Makes room for `more` items, and for as many again as fit in the next power of two of bytes.
///
/// Allocators deal in those. A `Vec` would double the exact length at which the list was copied, and that would be
/// rounded up once more.
pub(crate) fn make_room<T>(list: &mut Vec<T>, more: usize) {
    let needed = list.len() + more;
    if needed > list.capacity() {
        let fitting = (needed * size_of::<T>()).next_power_of_two() / size_of::<T>();
        list.reserve_exact(fitting - list.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copied_list_fills_one_power_of_two_before_it_takes_the_next() {
        let mut list = vec![[0u8; 24]; 50];
        let mut capacities = Vec::new();
        while list.len() < 300 {
            make_room(&mut list, 1);
            list.push([0; 24]);
            capacities.push(list.capacity());
        }
        capacities.dedup();
        assert_eq!(capacities, [2048 / 24, 4096 / 24, 8192 / 24]);
    }
}
