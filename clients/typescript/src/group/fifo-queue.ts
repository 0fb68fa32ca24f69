/** Two stacks form the queue. An array and a Set take linear time to remove their first element. */
export class FifoQueue<T> {
  #newItems: T[] = [];
  #oldItems: T[] = [];

  isEmpty(): boolean {
    return this.#newItems.length + this.#oldItems.length === 0;
  }

  addItem(item: T): void {
    this.#newItems.push(item);
  }

  takeNewestItem(): T | undefined {
    return this.#newItems.pop() ?? this.#oldItems.shift();
  }

  takeItem(): T | undefined {
    if (this.#oldItems.length === 0)
      [this.#oldItems, this.#newItems] = [this.#newItems.reverse(), this.#oldItems];
    return this.#oldItems.pop();
  }
}
