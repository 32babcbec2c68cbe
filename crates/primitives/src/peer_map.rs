//! A component's state for each connection.

use std::ops::{Deref, DerefMut};

use slotmap::secondary::{Iter, IterMut, SecondaryMap};

use crate::{PeerKey, record_visits};

/// A [`SecondaryMap`] whose iterators pass each entry that they yield to [`record_visits`].
#[derive(Clone, Debug)]
pub struct PeerMap<T>(SecondaryMap<PeerKey, T>);

impl<T> PeerMap<T> {
    pub fn new() -> Self {
        Self(SecondaryMap::new())
    }

    pub fn iter(&self) -> Visits<Iter<'_, PeerKey, T>> {
        Visits(self.0.iter())
    }

    pub fn iter_mut(&mut self) -> Visits<IterMut<'_, PeerKey, T>> {
        Visits(self.0.iter_mut())
    }

    pub fn keys(&self) -> impl Iterator<Item = PeerKey> + Clone {
        self.iter().map(|(peer, _)| peer)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }
}

impl<T> Default for PeerMap<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Deref for PeerMap<T> {
    type Target = SecondaryMap<PeerKey, T>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for PeerMap<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<'a, T> IntoIterator for &'a PeerMap<T> {
    type Item = (PeerKey, &'a T);
    type IntoIter = Visits<Iter<'a, PeerKey, T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, T> IntoIterator for &'a mut PeerMap<T> {
    type Item = (PeerKey, &'a mut T);
    type IntoIter = Visits<IterMut<'a, PeerKey, T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

#[derive(Clone)]
pub struct Visits<I>(I);

impl<I: Iterator> Iterator for Visits<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.0.next().inspect(|_| record_visits(1))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.0.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_visit_count;

    #[test]
    fn only_yielded_entries_count_as_visits() {
        let (mut keys, mut map) = (slotmap::SlotMap::<PeerKey, ()>::with_key(), PeerMap::new());
        for value in 0..10 {
            map.insert(keys.insert(()), value);
        }
        let start_count = get_visit_count();
        assert!(map.values().any(|value| *value == 2));
        assert_eq!(get_visit_count() - start_count, 3);
        map.values_mut().for_each(|value| *value += 1);
        assert_eq!(get_visit_count() - start_count, 13);
    }
}
