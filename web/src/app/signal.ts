import { useSyncExternalStore } from "react";

/** A value that tells its subscribers when it is set. */
export class Signal<T> {
  private subscribers = new Set<() => void>();

  constructor(private value: T) {}

  get = () => this.value;

  set(value: T) {
    this.value = value;
    this.subscribers.forEach((subscriber) => subscriber());
  }

  subscribe = (subscriber: () => void) => {
    this.subscribers.add(subscriber);
    return () => void this.subscribers.delete(subscriber);
  };
}

export const useSignal = <T>({ subscribe, get }: Signal<T>) => useSyncExternalStore(subscribe, get);
