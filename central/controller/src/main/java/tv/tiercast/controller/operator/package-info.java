/** A controller as the API sees it. Start at {@code Operator}. */
package tv.tiercast.controller.operator;
